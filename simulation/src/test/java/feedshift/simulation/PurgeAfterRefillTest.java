package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import org.junit.jupiter.api.Test;

/** Some posts are only in the abandoned data center when the other deletes and purges them. */
class PurgeAfterRefillTest {
  @Test
  void aPurgeCoversThePostsThatAnAbandonedSideBringsBack() {
    ErasureRun run = ErasureRun.start();
    run.seconds(2);
    int[] eastLogs = run.cluster().nodes(EAST, Role.LOG);
    run.cluster().kill(eastLogs);
    run.post(WEST);
    run.cluster().kill(run.cluster().nodes(WEST));
    run.cluster().start(eastLogs);
    run.abandonTheWest();
    run.delete(EAST);
    Purges.purge(run.cluster(), run.app(), EAST);

    run.refillTheWest();
    run.seconds(2);

    for (Dc dc : Dc.values()) {
      Purges.await(run.cluster(), run.app(), dc);
      run.assertNoText(dc);
    }
  }
}
