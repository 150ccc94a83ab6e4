package feedshift.engine;

import static feedshift.engine.SpareMemory.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareMemoryTest {
  private final SpareMemory spare = new SpareMemory(new SimWorld(1).host(0));

  @Test
  void staysWithinItsLimitAndMakesWayForAtLeastWhatTheCacheTakes() {
    for (int i = 0; i < 100; i++) {
      spare.grow(PIECE_BYTES / 10, 3 * PIECE_BYTES + 5);
    }
    assertThat(spare.bytes()).isEqualTo(3 * PIECE_BYTES);

    spare.release(6);
    assertThat(spare.bytes()).isEqualTo(2 * PIECE_BYTES);
    spare.release();
    assertThat(spare.bytes()).isZero();
  }

  @Test
  void aStoreLeavesItToTheReplayUntilItHoldsSomething() {
    Host host = new SimWorld(1).host(0);
    var options = new RowStore.Options(1 << 20, Duration.ofHours(1), () -> Pacer.NONE, _ -> {});
    List<HotTable> hot = List.of(new HotTable(Model.JOINED, 1));
    try (RowStore store = RowStore.open(host, host.disk(), Model.TABLES, options)) {
      SpareMemory ofNode = NodeCache.of(host).spare;
      ofNode.grow(PIECE_BYTES, PIECE_BYTES);

      store.cache(hot);
      assertThat(ofNode.bytes()).isEqualTo(PIECE_BYTES);

      store.append(MemoryRun.EMPTY, new byte[1]);
      store.cache(hot);
      assertThat(ofNode.bytes()).isZero();
    }
  }

  @Test
  void aPieceThatIsTakenIsNoLongerItsOwn() {
    spare.grow(PIECE_BYTES, 2 * PIECE_BYTES);
    try (var piece = spare.take()) {
      assertThat(piece.bytes().byteSize()).isEqualTo(PIECE_BYTES);
      assertThat(spare.take()).isNull();
      spare.grow(5 * PIECE_BYTES, 2 * PIECE_BYTES);
      assertThat(spare.bytes()).isEqualTo(2 * PIECE_BYTES);
    }
  }
}
