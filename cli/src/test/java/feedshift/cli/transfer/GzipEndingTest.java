package feedshift.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GzipEndingTest {
  @Test
  void aBlockThatTheDiskHasLostIsNoMereCut() throws IOException {
    byte[] compressed = new byte[40_000];
    new Random(1).nextBytes(compressed);
    assertThat(isOnlyCut(compressed)).isTrue();
    Arrays.fill(compressed, 8192, 8192 + 512, (byte) 0);
    assertThat(isOnlyCut(compressed)).isFalse();
  }

  private static boolean isOnlyCut(byte[] compressed) throws IOException {
    try (GzipEnding ending = new GzipEnding()) {
      ending.write(compressed);
      return ending.isOnlyCut(0, 400_000);
    }
  }
}
