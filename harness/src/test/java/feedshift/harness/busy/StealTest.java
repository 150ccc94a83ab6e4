package feedshift.harness.busy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import feedshift.harness.RunFailed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StealTest {
  private static final String TRACE =
      "machine,cores,0,100\ne-log-0,4,1.00,0\ne-log-7,2,0,1\nwest-load-0,4,2,2\n";
  private static final Machine FIRST_LOG = new Machine("east", "log", 0);
  private static final Machine SECOND_LOG = new Machine("east", "log", 1);

  @Test
  void oneMachineOfARoleLosesHalfOfItsTimeInPausesOf5To40Ms() {
    Steal steal = Steal.halfOfOne(Set.of("log"));
    List<Double> pauses = pausesMs(steal, FIRST_LOG, 0, 100);

    assertThat(pauses).allMatch(ms -> ms >= 5 && ms <= 40).anyMatch(ms -> ms > 35);
    assertThat(seconds(pauses)).isCloseTo(50, within(2.0));
    assertThat(pausesMs(steal, SECOND_LOG, 0, 100)).isEmpty();
    assertThat(pausesMs(steal, new Machine("east", "row", 0), 0, 100)).isEmpty();
  }

  @Test
  void aRoleThatIsNamedTwiceHasTwoSuchMachines() {
    Steal steal = Steal.halfOfOne(List.of("log", "log"));

    assertThat(seconds(pausesMs(steal, SECOND_LOG, 0, 100))).isCloseTo(50, within(2.0));
    assertThat(pausesMs(steal, new Machine("east", "log", 2), 0, 100)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 25", "0, 101, 0", "0, 201, 25", "1, 0, 0", "1, 101, 50", "2, 0, 0"})
  void aTraceGivesEachMachineItsRecordedShareAndThenBeginsAgain(int number, int from, double lost)
      throws IOException {
    Machine machine = new Machine("east", "log", number);
    assertThat(seconds(pausesMs(read(TRACE), machine, from, from + 99)))
        .isCloseTo(lost, within(2.0));
  }

  @Test
  void aTraceMayBeSavedAsASpreadsheetDoes() throws IOException {
    String saved = "\uFEFF" + TRACE.replace("\n", "\r\n\r\n").replace("e-log-0,", "\"e-log-0\", ");
    assertThat(read(saved).at(FIRST_LOG, 0).share()).isEqualTo(0.25);
  }

  @ParameterizedTest
  @CsvSource({
    "e-log-7, e-cache-7, row 3 of the trace: name the machine",
    "1.00, -1, row 2 of the trace: column 3 is not a number",
    "'2,0,1', '2,0', 'it has 3 columns, and the header 4'",
    "',100', ',0', its seconds must rise",
    "'7,2', '7,0', the machine has no cores"
  })
  void aWrongTraceIsRefusedWithItsRow(String right, String wrong, String message) {
    assertThatThrownBy(() -> read(TRACE.replace(right, wrong))).hasMessageContaining(message);
  }

  @Property(seed = "7", tries = 300)
  void anyDamageGivesATraceThatPlaysOrARefusal(
      @ForAll @IntRange(max = 60) int at,
      @ForAll @StringLength(max = 4) @Chars({',', '"', '\n', '0', '9', '.', '-', 'e'})
          String damage)
      throws IOException {
    try {
      Steal steal = read(TRACE.substring(0, at) + damage + TRACE.substring(at + 1));
      assertThat(steal.at(FIRST_LOG, 1234).share()).isBetween(0.0, 0.9);
    } catch (RunFailed refused) {
      assertThat(refused).hasMessageContaining("trace");
    }
  }

  private static Steal read(String text) throws IOException {
    Path file = Files.writeString(Files.createTempFile("trace", ".csv"), text);
    try {
      return StealTrace.read(file);
    } finally {
      Files.delete(file);
    }
  }

  private static double seconds(List<Double> pausesMs) {
    return pausesMs.stream().mapToDouble(ms -> ms / 1000).sum();
  }

  private static List<Double> pausesMs(Steal steal, Machine machine, int fromS, int toS) {
    Pauses pauses = new Pauses(List.of(machine), steal, new SplittableRandom(1));
    List<Double> lengths = new ArrayList<>();
    for (Pauses.Change last = pauses.next(); last.atMs() < toS * 1000.0; ) {
      Pauses.Change next = pauses.next();
      if (last.stops() && last.atMs() >= fromS * 1000.0) {
        lengths.add(next.atMs() - last.atMs());
      }
      last = next;
    }
    return lengths;
  }
}
