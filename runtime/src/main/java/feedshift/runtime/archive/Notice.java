package feedshift.runtime.archive;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.NewerFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few numbers under a fixed key, by which clusters that share an archive learn of each other. Its
 * calls need the archive's threads. See docs/formats/archive.md.
 */
public record Notice(Archive archive, String name) {
  private static final int VERSION = 1;

  /** Null if it is missing or damaged. */
  public long @Nullable [] read(int count) {
    try {
      ByteReader in =
          new ByteReader(archive.readSmall(name, 2 * Integer.BYTES + count * Long.BYTES));
      if (in.getInt() != checksum(in.array())) {
        return null;
      }
      NewerFormat.check(archive.pathOf(name), in.getInt(), VERSION);
      long[] numbers = new long[count];
      Arrays.setAll(numbers, _ -> in.getLong());
      return numbers;
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (DamagedData missing) {
      return null;
    }
  }

  public void put(long... numbers) {
    put(numbers, ObjectStore::put);
  }

  /** See {@link ObjectStore#putInOrder}. */
  public void putInOrder(long... numbers) {
    put(numbers, ObjectStore::putInOrder);
  }

  /** See {@link ObjectStore#putIfAbsent}. */
  public void putIfAbsent(long... numbers) {
    put(numbers, ObjectStore::putIfAbsent);
  }

  private void put(long[] numbers, ObjectStore.Put how) {
    ByteWriter out = new ByteWriter().putInt(0).putInt(VERSION);
    Arrays.stream(numbers).forEach(out::putLong);
    byte[] bytes = out.toArray();
    Bytes.setInt(bytes, 0, checksum(bytes));
    archive.putSmall(name, bytes, how);
  }

  private static int checksum(byte[] bytes) {
    return Bytes.checksum(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
  }
}
