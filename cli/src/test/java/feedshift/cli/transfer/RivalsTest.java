package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RivalsTest {
  private static final int COUNT = 200_000;

  /** A record's hash is 31 times its first number plus its second. */
  @Test
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void identitiesWithOneHashAreMatchedQuickly() throws IOException, InterruptedException {
    List<InputEvent> events =
        IntStream.range(0, COUNT)
            .mapToObj(id -> "{\"id\":\"" + id + "\",\"actor\":\"" + 31 * (COUNT - id) + "\", }")
            .map(line -> new InputEvent("", 1, 0, line.getBytes(UTF_8)))
            .toList();
    BitSet all = new BitSet();
    all.set(0, COUNT);
    List<InputEvent> restored = new ArrayList<>();

    try (Rivals rivals = new Rivals(false)) {
      rivals.note(events, new BitSet(), _ -> fail("a conflict"));
      rivals.note(events, all, _ -> fail("a conflict"));
      rivals.settle(restored::addAll, _ -> fail("not matched"));
    }

    assertThat(restored).hasSize(COUNT);
  }
}
