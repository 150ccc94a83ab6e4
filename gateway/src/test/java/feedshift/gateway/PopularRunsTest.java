package feedshift.gateway;

import static feedshift.gateway.Fixtures.checkin;
import static feedshift.gateway.Fixtures.event;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PopularRunsTest {
  private static final long AUTHOR = 2;

  private final SimulatedGateway sim = new SimulatedGateway(1);

  @ParameterizedTest
  @CsvSource({"300, 4500000, 256", "300, 18000000, 112", "224, 16000000, 7"})
  void aSliceHoldsAPopularAuthorsRunIfThatCostsUnderTwoSeconds(
      int followers, long nanosPerPost, int firstSlice) {
    sim.write(lines(followers, i -> event(1000 + i, 1, "follow", "'user':" + AUTHOR)));
    sim.cluster.show();
    sim.world.runFor(Duration.ofSeconds(2));
    sim.cluster.paceBulkAt(nanosPerPost / (1 + Math.min(followers, 256) / 8));

    var posts = sim.start("POST", "/v1/events", lines(300, id -> checkin(AUTHOR, id)));
    sim.world.runFor(Duration.ofMillis(40));

    assertThat(sim.cluster.streams.stream().flatMap(List::stream))
        .filteredOn(event -> event.actor() == AUTHOR)
        .hasSize(firstSlice);
    assertThat(sim.await(posts).number("/saved")).isEqualTo(300);
  }

  private static String lines(int count, LongFunction<String> event) {
    return LongStream.range(0, count).mapToObj(event).collect(Collectors.joining("\n"));
  }
}
