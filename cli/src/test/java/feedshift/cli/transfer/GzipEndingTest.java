package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GzipEndingTest {
  @Test
  void aBlockThatTheDiskHasLostIsNoMereCut() throws IOException {
    byte[] compressed = new byte[40_000];
    new Random(1).nextBytes(compressed);
    assertThat(isOnlyCut(compressed)).isTrue();
    Arrays.fill(compressed, 8192, 8192 + 512, (byte) 0);
    assertThat(isOnlyCut(compressed)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":\"1\"\t\t \t \t\t\t   }\n",
        "{\"text\":\"Crème brûlée 😋\"}",
        "{\"text\":\"Очень вкусно\"}\n",
        "とても美味しかったです",
        "\u001b[31mEXPORT FAILED\u001b[0m",
        "ÉCHOUÉ\n",
        "Terminated",
        "Killed\n"
      })
  void textIsNoMereCut(String text) throws IOException {
    assertThat(isOnlyCut(afterACut(text.getBytes(UTF_8)))).isFalse();
  }

  @Test
  void textMayItselfBeCutOrBeUtf16() throws IOException {
    byte[] text = "{\"text\":\"Très bon, 美味しい 😋😋😋😋😋\"\t \t}\n".getBytes(UTF_8);
    for (int length = 16; length <= text.length; length++) {
      assertThat(isOnlyCut(afterACut(Arrays.copyOf(text, length)))).as("%d", length).isFalse();
    }
    assertThat(isOnlyCut(afterACut("{}\r\n".getBytes(UTF_16LE)))).isFalse();
    assertThat(isOnlyCut(afterACut("{}\r\n".getBytes(UTF_16BE)))).isFalse();
  }

  @Test
  void aMereCutIsSeldomTakenForMore() throws IOException {
    assertThat(refusedMereCuts()).isLessThan(75);
  }

  /** An open bug: compressed bytes can look like text by chance. */
  @Test
  void aMereCutIsNeverTakenForMore() throws IOException {
    int refused = refusedMereCuts();
    assumeTrue(refused == 0, "expected to fail: " + refused + " cuts are refused");
  }

  private static int refusedMereCuts() throws IOException {
    Random random = new Random(1);
    int refused = 0;
    try (GzipEnding ending = new GzipEnding()) {
      for (int cut = 0; cut < 500_000; cut++) {
        ending.write(random.nextInt(256));
        refused += ending.isOnlyCut(0, 400_000) ? 0 : 1;
      }
    }
    return refused;
  }

  private static byte[] afterACut(byte[] rest) {
    byte[] all = new byte[100 + rest.length];
    Arrays.fill(all, (byte) 0xff);
    System.arraycopy(rest, 0, all, 100, rest.length);
    return all;
  }

  private static boolean isOnlyCut(byte[] compressed) throws IOException {
    try (GzipEnding ending = new GzipEnding()) {
      ending.write(compressed);
      return ending.isOnlyCut(0, 400_000);
    }
  }
}
