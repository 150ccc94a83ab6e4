package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.simhost.SimObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The runs behind two proofs in the journal, of what no system with these promises can do. */
class LimitsOfErasureTest {
  /**
   * A seed repeats a run exactly, so two runs of one seed are a cluster and its copy with all its
   * memory. A paused cluster must erase unaided, and the copy gets the very same inputs. See
   * journal/archive-owner-key.md.
   */
  @Test
  void aCopyWithItsMemoryDoesAllThatAPausedOriginalMust() {
    ErasureRun paused = runUpToTheSnapshot();
    ErasureRun copy = runUpToTheSnapshot();
    ErasureRun original = runUpToTheSnapshot();

    resumeAndErase(paused);
    resumeAndErase(copy);
    assertThat(copy.world().traceHash()).isEqualTo(paused.world().traceHash());

    SimObjectStore shared = copy.cluster().archive;
    original
        .cluster()
        .archive
        .moveTo(
            "first", shared.keys().stream().collect(Collectors.toMap(key -> key, shared::object)));
    assertThat(Purges.search(original.cluster(), EAST))
        .as("the texts in all files of the original, which has deleted none")
        .doesNotContainKey(0);
  }

  private static ErasureRun runUpToTheSnapshot() {
    ErasureRun run = ErasureRun.start(ErasureRun::withArchive);
    run.postIntoTheArchive();
    assertThat(Purges.search(run.cluster(), EAST).get(0))
        .anyMatch(file -> file.startsWith("cluster-"));
    run.cluster().claims.forbid();
    Arrays.stream(run.cluster().all()).forEach(run.world()::pause);
    return run;
  }

  private static void resumeAndErase(ErasureRun run) {
    run.seconds(60);
    Arrays.stream(run.cluster().all()).forEach(run.world()::resume);
    run.delete(EAST);
    run.purgeAndSearch(EAST);
  }

  /** Both answers are promised for ever, whatever is stored. See journal/guessable-texts.md. */
  @Test
  void thePromisedAnswersToAResendTellARightGuessFromAWrongOne() {
    ErasureRun run = ErasureRun.start();
    String post = run.app().review(CROWD, 1, "PIN 17");
    run.app().save(EAST, post, run.app().delete(CROWD, 2, 1));
    run.seconds(3);
    Arrays.stream(Dc.values()).forEach(dc -> Purges.purge(run.cluster(), run.app(), dc));
    assertThat(run.filesWith("PIN 17")).isEmpty();

    assertThat(
            IntStream.range(10, 30)
                .filter(pin -> {
                  String guess = post.replace("PIN 17", "PIN " + pin);
                  return run.app().answer(EAST, App.write(List.of(guess))).status() == 200;
                }))
        .containsExactly(17);
  }
}
