package feedshift.host.net;

import static feedshift.host.TestCluster.GATEWAY;
import static feedshift.host.TestCluster.PATIENCE;
import static feedshift.host.TestCluster.ROW;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.host.TestCluster;
import feedshift.host.tls.Authority;
import feedshift.runtime.Bulk;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrickleTest {
  private static final Method<Piece, Piece> PIECE = Method.of(9, "piece", Piece.class, Piece.class);

  record Piece(byte[] content, boolean isSliced) implements Bulk {
    @Override
    public long bytes() {
      return content.length;
    }

    @Override
    public boolean isSlicedBy(int node) {
      return isSliced;
    }
  }

  @Test
  void slicesAreSpacedAndARestEarnsNoBurst() {
    Trickle trickle = new Trickle(3, 0);
    long now = 60_000_000_000L;
    assertThat(trickle.reserve(now)).isZero();
    assertThat(trickle.reserve(now)).isBetween(900_000L, 1_100_000L);
    assertThat(trickle.reserve(now)).isBetween(1_800_000L, 2_200_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slicedAndPlainAnswersShareAConnectionUnharmed(boolean usesTls, @TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder)) {
      cluster.tls = usesTls ? Authority.create().issueForMembers() : null;
      cluster.start(ROW).serve(PIECE, (_, piece) -> CompletableFuture.completedFuture(piece));
      Loop loop = cluster.start(GATEWAY).newLoop("test");
      Random random = new Random(1);
      List<Piece> sent = new ArrayList<>();
      List<CompletableFuture<Piece>> answers = new ArrayList<>();
      long began = System.nanoTime();
      for (int i = 0; i < 44; i++) {
        Piece piece = new Piece(new byte[1 << (i / 2)], i % 2 == 0);
        random.nextBytes(piece.content());
        CompletableFuture<Piece> answer = new CompletableFuture<>();
        loop.execute(() ->
            loop.call(
                ROW, PIECE, piece, PATIENCE, answer::complete, answer::completeExceptionally));
        sent.add(piece);
        answers.add(answer);
      }
      for (int i = 0; i < sent.size(); i++) {
        assertThat(Arrays.mismatch(answers.get(i).join().content(), sent.get(i).content()))
            .isNegative();
        assertThat(answers.get(i).join().isSliced()).isEqualTo(sent.get(i).isSliced());
      }
      assertThat(System.nanoTime() - began).as("4 MB at 100 MB/s").isGreaterThan(35_000_000);
      assertThat(cluster.crashes).isEmpty();
    }
  }
}
