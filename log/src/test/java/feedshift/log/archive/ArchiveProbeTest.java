package feedshift.log.archive;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Notice;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimObjectStore.State;
import feedshift.simhost.SimWorld;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ArchiveProbeTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final SimObjectStore store = new SimObjectStore();
  private final Archive archive = new Archive(host, store.connect(host), "node");

  @Test
  void anArchiveThatTakesProbesButNotAFileIsDownUntilItTakesThatFile() {
    ArchiveProbe.start(host, archive);
    world.runFor(Duration.ofSeconds(1));
    assertThat(down()).isZero();

    store.setState(State.DOWN);
    upload();
    store.setState(State.UP);
    world.runFor(Duration.ofSeconds(70));
    assertThat(down()).isOne();

    upload();
    assertThat(down()).isZero();
  }

  @Test
  void anArchiveThatRefusesAClaimIsDown() {
    ArchiveProbe.start(host, archive);
    world.runFor(Duration.ofSeconds(1));
    store.setState(State.DOWN);
    var _ =
        CompletableFuture.runAsync(() -> new Notice(archive, "claim").put(1), archive.threads());
    world.runFor(Duration.ofSeconds(1));
    assertThat(down()).isOne();
  }

  @Test
  void anArchiveThatTakesProbesIsDownWhileAnUnsettledClaimKeepsFilesFromIt() {
    ArchiveProbe.start(host, archive);
    archive.setOwnership(Archive.Ownership.UNKNOWN);
    world.runFor(Duration.ofSeconds(1));
    assertThat(down()).isZero();

    archive.learnObstacleFrom(() -> "it cannot be listed");
    assertThat(down()).isOne();
  }

  private void upload() {
    host.newLoop("uploader")
        .offload(
            archive.threads(),
            () -> archive.put("segment", (_, _, _, _) -> {}, 100),
            _ -> {},
            _ -> {});
    world.runFor(Duration.ofSeconds(1));
  }

  private double down() {
    return host.metrics().scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals("feedshift_archive_down"))
        .mapToDouble(metric -> ((GaugeSnapshot) metric).getDataPoints().getFirst().getValue())
        .sum();
  }
}
