package feedshift.log.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplayReadsTest {
  private final SimWorld world = new SimWorld(1);
  private final CompletableFuture<String> disk = new CompletableFuture<>();
  private int declined;
  private final ReplayReads reads =
      new ReplayReads(world.host(0), world.host(0).newLoop("replays"), () -> declined++);

  @Test
  void aNodeThatKeepsUpDeclinesNothing() {
    CompletableFuture<String> answer = read(true);
    world.runFor(Duration.ofMillis(200));
    reads.declineIfTrailing();
    disk.complete("chunk");
    world.runFor(Duration.ofSeconds(2));

    assertThat(answer).isCompletedWithValue("chunk");
    assertThat(declined).isZero();
  }

  @Test
  void aStalledNodeDeclinesNewChunksAndThenThoseThatItHasBegun() {
    CompletableFuture<String> answer = read(true);
    world.runFor(Duration.ofMillis(300));
    assertThatThrownBy(reads::declineIfTrailing).isInstanceOf(Refused.class);
    assertThat(answer).isNotDone();

    world.runFor(Duration.ofSeconds(1));
    assertThat(answer.exceptionNow())
        .isInstanceOfSatisfying(
            Refused.class, why -> assertThat(why.reason()).isEqualTo(Refused.Reason.NOT_READY));
    assertThatThrownBy(reads::declineIfTrailing).as("its disk is still busy").isNotNull();
    assertThat(declined).isEqualTo(3);

    disk.complete("chunk");
    assertThatCode(reads::declineIfTrailing).doesNotThrowAnyException();
  }

  @Test
  void aCallerThatInsistsIsAnsweredHoweverLongThatTakes() {
    CompletableFuture<String> answer = read(false);
    world.runFor(Duration.ofMinutes(1));
    disk.complete("chunk");

    assertThat(answer).isCompletedWithValue("chunk");
  }

  @Test
  void aFailedReadDoesNotCountAsUnderWay() {
    CompletableFuture<String> answer = read(true);
    disk.completeExceptionally(new IllegalStateException());
    world.runFor(Duration.ofSeconds(2));

    assertThat(answer.exceptionNow()).isInstanceOf(IllegalStateException.class);
    assertThatCode(reads::declineIfTrailing).doesNotThrowAnyException();
  }

  private CompletableFuture<String> read(boolean mayDecline) {
    return reads.watch(mayDecline, disk);
  }
}
