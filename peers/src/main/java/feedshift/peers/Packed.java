package feedshift.peers;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Byte strings end to end, so that millions of them give the garbage collector no work. */
final class Packed {
  private static final int PART_BYTES = 64 << 20;

  private final List<ByteWriter> parts = new ArrayList<>();

  /** Where to write the next record. */
  ByteWriter next() {
    if (parts.isEmpty() || parts.getLast().size() > PART_BYTES) {
      parts.add(new ByteWriter());
    }
    return parts.getLast();
  }

  /** The consumer reads one record each time. */
  void forEach(Consumer<ByteReader> record) {
    for (ByteWriter part : parts) {
      for (ByteReader in = new ByteReader(part.array(), 0, part.size()); in.hasRemaining(); ) {
        record.accept(in);
      }
    }
  }
}
