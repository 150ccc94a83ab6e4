package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import feedshift.simhost.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowFileTest {
  private static final String FILE = "s/0.rows";

  private static Rig storeWithOneFile(int cells) {
    Rig rig = new Rig(1, 0);
    rig.append(Model.random(rig.random, cells).plus(Model.random(rig.random, cells)), true);
    rig.settle();
    return rig;
  }

  @Test
  void damageToAnyByteIsFoundAndNeverServed() {
    Rig rig = storeWithOneFile(60);
    rig.store.close();
    SimDisk.Snapshot intact = rig.disk.snapshot();
    for (String path : rig.disk.files()) {
      for (int at = 0; at < rig.disk.size(path); at++) {
        rig.disk.damage(path, at, 1);
        assertThatThrownBy(
                () -> {
                  rig.open();
                  rig.check(0);
                })
            .as("%s at %d", path, at)
            .isInstanceOf(DamagedData.class);
        rig.disk.restore(intact);
      }
    }
  }

  @Test
  void fuzzedFilesAreRefused() {
    Rig rig = storeWithOneFile(200);
    rig.store.close();
    SimDisk.Snapshot intact = rig.disk.snapshot();
    for (int round = 0; round < 500; round++) {
      try (DiskFile file = rig.disk.folder("s").open("0.rows")) {
        int size = (int) file.size();
        byte[] noise = new byte[rig.random.nextInt(100, 2000)];
        if (rig.random.nextBoolean()) {
          rig.random.nextBytes(noise);
        }
        switch (rig.random.nextInt(3)) {
          case 0 -> file.truncate(rig.random.nextInt(size));
          case 1 -> file.write(size, noise, 0, noise.length);
          default -> file.write(rig.random.nextInt(size), noise, 0, noise.length);
        }
      }
      assertThatThrownBy(
              () -> {
                rig.open();
                rig.check(0);
              })
          .as("round %d", round)
          .isInstanceOf(DamagedData.class);
      rig.disk.restore(intact);
    }
  }

  @Test
  void damageToAnOpenFileIsReportedOnceAndStopsItsCompaction() {
    Rig rig = storeWithOneFile(10);
    rig.disk.damage(FILE, 20, 1);
    for (int i = 0; i < 12; i++) {
      rig.append(Model.random(rig.random, 10).plus(Model.random(rig.random, 10)), true);
    }
    rig.settle();
    assertThatThrownBy(() -> rig.check(rig.store.version())).isInstanceOf(DamagedData.class);
    assertThat(rig.damage).hasSize(1);
    assertThat(rig.rowFiles()).contains(FILE);
  }

  @Test
  void aMissingFileIsDamage() {
    Rig rig = storeWithOneFile(10);
    rig.store.close();
    rig.disk.folder("s").delete("0.rows");
    assertThatThrownBy(rig::open).isInstanceOf(DamagedData.class).hasMessageContaining("missing");
  }

  @Test
  void aNewerFormatIsRefusedAndLeftUntouched() {
    Rig rig = closedStoreOfVersion(RowFile.VERSION + 1);
    rig.disk.folder("s").open("9.rows").close();
    List<String> files = rig.disk.files();
    assertThatThrownBy(rig::open).isInstanceOf(NewerFormat.class);
    assertThat(rig.disk.files()).isEqualTo(files);
  }

  @Test
  void anEarlierFormatAsksForARebuild() {
    assertThatThrownBy(closedStoreOfVersion(1)::open)
        .isInstanceOf(DamagedData.class)
        .hasMessageContaining("earlier release");
  }

  private static Rig closedStoreOfVersion(int version) {
    Rig rig = storeWithOneFile(10);
    rig.store.close();
    try (DiskFile file = rig.disk.folder("s").open("0.rows")) {
      byte[] header = new byte[12];
      file.read(0, header, 0, header.length);
      Bytes.setInt(header, 4, version);
      Bytes.setInt(header, 8, Bytes.checksum(header, 0, 8));
      file.write(0, header, 0, header.length);
    }
    return rig;
  }

  @Test
  void rowsAndTablesSpanSegments() {
    Rig rig = new Rig(1, 0);
    Model large = new Model();
    for (int i = 0; i < 130_000; i++) {
      large.cells(Model.JOINED).put(new Model.Key(Bytes.mix(i / 3) >>> 1, i), "v" + i);
    }
    for (int i = 0; i < 300; i++) {
      large.cells(Model.WIDE).put(new Model.Key(i / 290, i), "w".repeat(70_000));
    }
    rig.append(large, true);
    rig.settle();
    rig.losePowerAndOpen();
    rig.check(0);
    try (Snapshot snapshot = rig.store.read(0)) {
      for (Table table : Model.TABLES) {
        assertThat(large.cells(table).entrySet())
            .allMatch(cell ->
                cell.getValue()
                    .equals(
                        Model.text(
                            snapshot.get(table, cell.getKey().row(), cell.getKey().column()))));
      }
    }
  }
}
