package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * In a cluster that an earlier release has founded, new events wait until every node has been seen
 * on this one.
 */
class NewEventsGateTest {
  @Test
  void aGatewayWithoutTheRecordRefusesNewEventsAndSavesNothingOfTheirRequest() {
    // No fence keeps the layout that this seed's gateways share.
    Scenario.play(
        1,
        1 << 20,
        s -> {
          List<String> events = List.of(s.app.review(AUTHOR, 1, "good"), s.app.close(READER, 1));
          assertThat(s.app.once(EAST, App.write(events)).status()).isEqualTo(501);
          assertThat(s.app.once(EAST, App.read(OF_AUTHOR + "/mutes")).status()).isEqualTo(501);
          s.inBothOnceFresh(dc -> assertThat(s.app.counter(dc, OF_AUTHOR, "reviews")).isZero());
        });
  }
}
