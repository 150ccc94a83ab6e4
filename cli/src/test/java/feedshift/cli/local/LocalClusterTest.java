package feedshift.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.cli.Main;
import feedshift.cli.cluster.LocalFolder;
import feedshift.cli.cluster.LocalPlan;
import feedshift.cli.cluster.Target;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @TempDir Path dir;

  @Test
  void aClusterIsNewUntilANodeHasStarted() throws IOException {
    ClusterConfig config =
        LocalPlan.placed(LocalPlan.create(null, null, 4.5), LocalFolder.at(dir), 10_240);
    assertThat(LocalCluster.hasNeverStarted(config)).isTrue();

    Files.createFile(
        Files.createDirectories(Path.of(config.nodes().getLast().dataDir())).resolve("label"));
    assertThat(LocalCluster.hasNeverStarted(config)).isFalse();
  }

  @Test
  void aCopyStartsNoNodeOnTheOriginalsData() throws IOException {
    LocalFolder copy = LocalFolder.at(Files.createDirectory(dir.resolve("copy")));
    ClusterConfig config =
        LocalPlan.placed(LocalPlan.create(null, null, 4.5), LocalFolder.at(dir), 10_240);
    ClusterFile.write(copy.clusterFile(), config);

    assertThatThrownBy(() -> new LocalCluster(copy).launch(config.nodes()))
        .hasMessageContaining("keeps its data outside");
  }

  @Test
  void aCopyTakesNoCommandForItsOriginalAndDoesNotStartOnItsArchive() throws IOException {
    LocalFolder original = LocalFolder.at(dir);
    LocalFolder copy = LocalFolder.at(Files.createDirectory(dir.resolve("copy")));
    Files.createDirectory(copy.data());
    var archive = new ArchiveConfig.PerDc(ArchiveConfig.inFolder(16, dir.toString()), null);
    ClusterConfig config =
        LocalPlan.placed(LocalPlan.create(null, null, 4.5), original, 10_240)
            .withLog(null, archive);
    ClusterFile.write(original.clusterFile(), config);
    ClusterFile.write(copy.clusterFile(), config);
    Target target = new Target();
    target.config = copy.clusterFile();

    assertThatThrownBy(target::client).hasMessageContaining("is a copy of");
    assertThatThrownBy(() -> new LocalCluster(copy).up(new LocalCommand.UpFlags()))
        .hasMessageContaining("would overwrite that cluster's archive");
    target.config = original.clusterFile();
    assertThat(target.read().id()).isEqualTo(config.id());
  }

  @Test
  void downFindsTheProcessesOfARenamedFolderButNotThoseOfACopysOriginal() throws IOException {
    LocalFolder before = LocalFolder.at(Files.createDirectory(dir.resolve("before")));
    LocalFolder after = LocalFolder.at(Files.createDirectory(dir.resolve("after")));
    ClusterConfig config = LocalPlan.placed(LocalPlan.create(null, null, 4.5), before, 10_240);
    ClusterFile.write(before.clusterFile(), config);
    ClusterFile.write(after.clusterFile(), config);
    // It waits for input, under the command line of a relay.
    Process relay =
        new ProcessBuilder(
                "bash",
                "-c",
                "read -r",
                Main.class.getName(),
                "relay",
                "--config",
                before.clusterFile().toString())
            .start();
    try {
      assertThat(new LocalCluster(after).down()).isZero();
      Files.delete(before.clusterFile());
      assertThat(new LocalCluster(after).down()).isOne();
    } finally {
      relay.destroyForcibly();
    }
  }
}
