package feedshift.host.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskBoardTest {
  private final String cluster = UUID.randomUUID().toString();
  private final String otherCluster = UUID.randomUUID().toString();

  @TempDir Path folder;

  @AfterEach
  void deleteBoards() throws IOException {
    for (String id : List.of(cluster, otherCluster)) {
      Files.deleteIfExists(fileOf(id));
    }
  }

  @Test
  void onlyTheNodesOfOneClusterShareIt() throws IOException {
    DiskBoard.of(cluster, Files.createDirectory(folder.resolve("a"))).set(JAVA_LONG, 8, 42);

    assertThat(DiskBoard.of(cluster, folder).get(JAVA_LONG, 8)).isEqualTo(42);
    assertThat(DiskBoard.of(otherCluster, folder).get(JAVA_LONG, 8)).isZero();
  }

  @Test
  void aLinkInItsPlaceIsNotFollowed() throws IOException {
    Path target = Files.writeString(folder.resolve("notes"), "untouched");
    Files.createSymbolicLink(fileOf(cluster), target);

    DiskBoard.of(cluster, folder).set(JAVA_LONG, 0, 42);

    assertThat(target).hasContent("untouched");
  }

  private Path fileOf(String id) throws IOException {
    return SharedMemoryFiles.pathOf(id, "disk-" + Files.getAttribute(folder, "unix:dev"));
  }
}
