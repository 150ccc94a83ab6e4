package feedshift.peers.node;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Generated records, each after its length, in a file that later runs can use again. */
final class RecordFile {
  private final FileChannel file;
  private final LongArrayList starts = LongArrayList.of(0);

  /** Opens the file. If there is none yet, it first makes so many batches of records. */
  RecordFile(Path path, int batches, Supplier<IntFunction<List<byte[]>>> maker) {
    try {
      if (!Files.exists(path)) {
        NodeBench.say("generating " + path.getFileName());
        write(path, batches, maker.get());
      }
      file = FileChannel.open(path);
      for (long at = 0, end = file.size(); at < end; starts.add(at)) {
        at += Integer.BYTES + read(at, Integer.BYTES).getInt(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Path path, int batches, IntFunction<List<byte[]>> maker)
      throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".draft" + ProcessHandle.current().pid());
    draft.toFile().deleteOnExit();
    int cores = Runtime.getRuntime().availableProcessors();
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
      var made =
          IntStream.range(0, batches)
              .boxed()
              .gather(Gatherers.mapConcurrent(2 * cores, maker::apply));
      for (var batch = made.iterator(); batch.hasNext(); ) {
        for (byte[] record : batch.next()) {
          out.writeInt(record.length);
          out.write(record);
        }
      }
    }
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
  }

  int count() {
    return starts.size() - 1;
  }

  /** Safe on any thread. */
  byte[] get(int index) {
    long start = starts.getLong(index) + Integer.BYTES;
    return read(start, (int) (starts.getLong(index + 1) - start)).array();
  }

  private ByteBuffer read(long start, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, start + bytes.position()) < 0) {
          throw new IOException("a file of generated data ends within a record");
        }
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
