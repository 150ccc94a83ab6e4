package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Purges are ordered all through a procedure, and each status that says done is put to the test.
 */
class PurgeOverlapsTest {
  private static final int POLLS_PER_PURGE = 10;

  private int polls;
  private boolean isPurging = true;

  @ParameterizedTest
  @EnumSource
  void noStatusSaysDoneWhileADueTextIsLeft(ErasureProcedure procedure) {
    ErasureRun run = procedure.startWithPosts();
    Dc dc = procedure.dc;
    // A purge with nothing to erase makes the row nodes write their files.
    Purges.purge(run.cluster(), run.app(), dc);
    ErasedTexts texts = new ErasedTexts(run.cluster());
    poll(run, dc, texts);
    run.seconds(1);
    procedure.carryOut(run);
    run.seconds(3);

    isPurging = false;
    Purges.await(run.cluster(), run.app(), dc);
    Http.Reply status = run.app().answer(dc, Purges.STATUS);
    assertThat(texts.checkIfDone(dc, status)).isTrue();
    texts.checkExport(run.app(), dc, status);

    run.delete(dc);
    IntStream.range(0, ErasureRun.POSTS).forEach(texts::deleted);
    texts.ordering(dc).accept(run.app().answer(dc, Purges.START));
    Purges.await(run.cluster(), run.app(), dc);
    run.assertNoText(dc);
  }

  private void poll(ErasureRun run, Dc dc, ErasedTexts texts) {
    run.cluster()
        .send(run.app().gateway(dc), Purges.STATUS, status -> texts.checkIfDone(dc, status));
    int mark = polls / POLLS_PER_PURGE;
    if (polls++ % POLLS_PER_PURGE == 0 && isPurging && mark < ErasureRun.POSTS) {
      deleteAndPurge(run, dc, texts, mark);
    }
    run.world().after(Duration.ofMillis(200), () -> poll(run, dc, texts));
  }

  private static void deleteAndPurge(ErasureRun run, Dc dc, ErasedTexts texts, int mark) {
    int gateway = run.app().gateway(dc);
    String delete = run.app().delete(Scenario.CROWD + mark, 3, 1);
    run.cluster()
        .send(
            gateway,
            App.write(List.of(delete)),
            reply -> {
              if (reply.status() == 200) {
                texts.deleted(mark);
                run.cluster().send(gateway, Purges.START, texts.ordering(dc));
              }
            });
  }
}
