package feedshift.log.identity;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeFileTest {
  private static long timeOf(int cell) {
    return cell == 0 ? 5 : 1_000_000 + cell / 7 * 3;
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "1000, 2", "200000, 3"})
  void findsEveryCellAndNoOther(int cells, int levels) {
    SimDisk disk = new SimWorld(1).disk(0);
    try (DiskFile open = disk.open("f")) {
      TimeFile.Writer writer = new TimeFile.Writer("f", open);
      for (int cell = 0; cell < cells; cell++) {
        byte[] value = new ByteWriter().putLong(cell).toArray();
        writer.add(timeOf(cell), 2L * cell + 1, value, 0, value.length);
      }
      TimeFile file = writer.finish();
      assertEquals(levels, file.levels());
      assertFalse(file.covers(500_000), "the gap after one very old cell");

      TimeFile.Reader reader = file.new Reader(open::read);
      for (int cell = 0; cell < cells; cell++) {
        assertTrue(file.covers(timeOf(cell)));
        assertEquals(cell, reader.get(timeOf(cell), 2L * cell + 1).getLong());
        assertNull(reader.get(timeOf(cell), 2L * cell));
      }

      disk.damage("f", 3, 1);
      assertThrows(DamagedData.class, () -> file.new Reader(open::read).get(5, 1));
    }
  }
}
