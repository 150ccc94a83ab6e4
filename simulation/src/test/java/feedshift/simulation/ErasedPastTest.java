package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.simhost.SimDisk;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All disks go back to before some deletes, whose posts stay erased in the archive. */
class ErasedPastTest {
  private final ErasureRun run = ErasureRun.start(ErasureRun::withArchive);

  @BeforeEach
  void goBack() {
    run.postIntoTheArchive();
    run.fillTheLog();
    run.operator().reach("start", "moved");
    run.operator().reach("finish", "finished");
    // A purge with nothing to erase makes the row nodes write their files.
    for (Dc dc : Dc.values()) {
      Purges.purge(run.cluster(), run.app(), dc);
    }
    List<SimDisk.Snapshot> old = run.snapshots();
    run.delete(EAST);
    run.purgeAndSearch(EAST);
    run.purgeAndSearch(WEST);
    run.restartOn(old);
  }

  @Test
  void anExportCanBeImportedWhole() {
    List<String> lines = run.admin(EAST, "export").text().lines().toList();
    assertThat(lines).anyMatch(line -> line.contains("erased"));
    ErasureRun other = ErasureRun.start();
    for (boolean areErased : List.of(false, true)) {
      String body =
          lines.stream()
              .filter(line -> line.contains("erased") == areErased)
              .collect(Collectors.joining("\n"));
      var call =
          new Http.Call(
              "POST", "/v1/admin/restore", "admin", null, body.getBytes(StandardCharsets.UTF_8));
      Http.Reply reply = other.app().answer(EAST, call);
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    }
    String user = "/v1/users/" + Scenario.CROWD;
    other.seconds(2);
    assertThat(other.app().get(EAST, user + "/posts/1").status()).isEqualTo(410);
    assertThat(other.app().counter(EAST, user, "deletes")).isZero();
  }

  @Test
  void eachDeleteIsALineOfJustOnePiece() {
    Http.Reply full = run.admin(EAST, "export");
    assertThat(full.text()).contains("\"delete_lost\":true").doesNotContain("\"delete\"");
    String next =
        run.admin(EAST, "export?since=" + full.headerMap().get("Feedshift-Position")).text();
    assertThat(next.lines()).isNotEmpty().doesNotHaveDuplicates();
    assertThat(next.lines()).allMatch(line -> line.contains("\"delete\""));
  }

  @Test
  void oldAndNewCopiesAgreeAndTheRealDeleteCountsOnce() {
    run.operator().reach("rollback", "idle");
    String user = "/v1/users/" + Scenario.CROWD;
    for (Dc dc : Dc.values()) {
      assertThat(run.app().get(dc, user + "/posts/1").status()).isEqualTo(410);
    }
    run.delete(EAST);
    run.seconds(2);
    assertThat(run.app().counter(EAST, user, "deletes")).isOne();
  }
}
