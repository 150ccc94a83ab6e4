package feedshift.engine;

import static feedshift.engine.SpareMemory.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.simhost.SimWorld;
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
