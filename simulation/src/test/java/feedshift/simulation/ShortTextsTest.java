package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A text of a few bytes beside long ids needs padding, so that its hash fits in its place. */
class ShortTextsTest {
  private static final long LONG = Long.MAX_VALUE;
  private static final String POST =
      "{'actor':%1$d,'id':%1$d,'restaurant':%1$d,'time':1700000000000,'type':'checkin','text':'PIN3'}";

  /** Release 0.9.3 stored this cluster, with that post and its delete, before it padded texts. */
  private static final Path UNPADDED = Path.of("src/test/resources/unpadded-text.zip");

  @Test
  void aNewClusterErasesThoseFromBeforeAllItsNodesHadStarted() {
    ErasureRun run = ErasureRun.start();
    postBeforeAllNodesHaveMet(run);
    Purges.purge(run.cluster(), run.app(), EAST);
    assertThat(run.filesWith("PIN3")).noneMatch(file -> file.startsWith("east"));
  }

  @Test
  void noPurgeIsDoneWhileAnUpgradedClusterKeepsOne() throws IOException {
    ErasureRun run = ErasureRun.startOn(StoredCluster.read(UNPADDED));
    run.post(EAST);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(15);
    assertThat(run.admin(EAST, "purge").text()).contains("running", "of user " + LONG);
    assertThat(run.waiting(LONG)).isOne();
    run.assertNoText(EAST);
    for (int n = 0; n < ErasureRun.POSTS; n++) {
      assertThat(run.waiting(Scenario.CROWD + n)).isZero();
    }
  }

  private static String json(String event) {
    return event.formatted(LONG).replace('\'', '"');
  }

  private static void postBeforeAllNodesHaveMet(ErasureRun run) {
    int late = run.cluster().nodes(WEST, Role.ROW)[0];
    run.cluster().kill(late);
    String delete =
        "{'actor':%1$d,'id':1,'time':1700000000001,'type':'delete','post':{'author':%1$d,'id':%1$d}}";
    for (String event : List.of(POST, delete)) {
      run.app().save(EAST, json(event));
    }
    run.cluster().start(late);
  }
}
