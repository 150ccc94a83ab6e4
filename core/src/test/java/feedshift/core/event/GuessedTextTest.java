package feedshift.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the remains of an erased event give away. See journal/guessable-texts.md. */
class GuessedTextTest {
  private static final int PIN = 4711;

  private static EventView withPin(int pin) {
    byte[] text = Integer.toString(pin).getBytes(UTF_8);
    ByteWriter out = new ByteWriter();
    new Event(7, 8, 1L << 40, EventType.CHECKIN, 7, 0, 0, text, null).write(out);
    return new EventView().wrap(out.toArray(), 0, out.size());
  }

  /** The PINs whose events have the same remains as the erased one. */
  private static List<Integer> candidates(ToLongFunction<EventView> remains) {
    EventView erased = withPin(PIN);
    ErasedText.erase(erased);
    long kept = remains.applyAsLong(erased);
    return IntStream.range(1000, 10_000)
        .filter(pin -> remains.applyAsLong(withPin(pin)) == kept)
        .boxed()
        .toList();
  }

  /** So it would not help to drop the hash, or to give it a key. */
  @Test
  void theChecksumAloneGivesAPinAway() {
    assertThat(candidates(event -> Bytes.checksum(event.array(), event.offset(), event.length())))
        .containsExactly(PIN);
  }

  /** An open bug. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theHashGivesNoPinAway() {
    assertThat(candidates(EventView::contentHash)).isNotEqualTo(List.of(PIN));
  }
}
