package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedFilesTest {
  private static final int APPENDS = 3;

  private final Rig rig = new Rig(1, 0);
  private final Disk received = rig.world.disk(1).folder("received");

  @Test
  void filesOutlastTheirMergeAndOpenElsewhereAsTheyWereSaved() {
    appendFiles(APPENDS);
    List<String> lent = rig.rowFiles();
    try (SavedFiles files = rig.store.savedFiles()) {
      appendFiles(40);
      receive(files);
      SavedFiles.complete(received, files.sizes().length, files.position());
      try (RowStore copy = RowStore.open(rig.world.host(1), received, Model.TABLES, rig.options());
          Snapshot snapshot = copy.read(copy.version())) {
        rig.history.get(APPENDS).check(snapshot, rig.random);
        assertThat(copy.position()).isEqualTo(new ByteWriter().putInt(APPENDS).toArray());
      }
      assertThat(rig.rowFiles()).containsAll(lent);
    }
    rig.settle();
    assertThat(rig.rowFiles()).doesNotContainAnyElementsOf(lent);
  }

  /** A store with such a file would stop its node at every start. */
  @Test
  void aLaterReleasesFileMakesNoStore() {
    appendFiles(1);
    try (SavedFiles files = rig.store.savedFiles()) {
      receive(files);
      ByteWriter header =
          new ByteWriter().put(files.read(0, 0, 4), 0, 4).putInt(RowFile.VERSION + 1);
      RowFile.seal(header, 0);
      write(0, header.toArray());
      assertThatThrownBy(() -> SavedFiles.complete(received, 1, files.position()))
          .isInstanceOf(NewerFormat.class);
      assertThat(received.list()).doesNotContain("manifest");
    }
  }

  private void appendFiles(int count) {
    for (int append = 0; append < count; append++) {
      rig.append(20, true);
    }
    rig.settle();
  }

  private void receive(SavedFiles files) {
    for (int file = 0; file < files.sizes().length; file++) {
      write(file, files.read(file, 0, (int) files.sizes()[file]));
    }
  }

  private void write(int file, byte[] bytes) {
    try (DiskFile out = received.open(SavedFiles.nameOf(file))) {
      out.write(0, bytes, 0, bytes.length);
    }
  }
}
