package feedshift.engine;

/**
 * A cursor's own copy of part of a file. It holds one block for a point read, and many once the
 * cursor is scanning. Checksums are verified on the copy, which cannot change afterwards.
 */
final class FileWindow {
  private static final byte[] NO_BYTES = {};
  private static final int SCAN_AFTER_BLOCKS = 16;
  private static final int SCAN_BYTES = 64 << 10;

  private final FileRun file;
  private byte[] bytes = NO_BYTES;
  private long start;
  private int size;
  private long lastBlockEnd;
  private int blocksInOrder;

  FileWindow(FileRun file) {
    this.file = file;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Gives the place in {@link #bytes} of a verified block. */
  int load(Segment segment, int block) {
    int[] offsets = segment.offsets();
    long position = segment.position() + offsets[block];
    int length = offsets[block + 1] - offsets[block];
    blocksInOrder = position == lastBlockEnd ? blocksInOrder + 1 : 0;
    lastBlockEnd = position + length;
    if (position < start || position + length > start + size) {
      if (blocksInOrder < SCAN_AFTER_BLOCKS) {
        file.copyBlock(position, emptied(length), length);
        start = position;
        size = length;
        return 0;
      }
      int ahead =
          Math.max(length, Math.min(SCAN_BYTES, offsets[segment.blocks()] - offsets[block]));
      file.read(position, emptied(ahead), 0, ahead);
      start = position;
      size = ahead;
    }
    int at = (int) (position - start);
    if (!RowFile.isIntact(bytes, at, length)) {
      throw file.damaged(position, "a block fails its checksum");
    }
    return at;
  }

  private byte[] emptied(int capacity) {
    size = 0;
    if (bytes.length < capacity + BlockWriter.SLACK) {
      bytes = new byte[capacity + capacity / 8 + BlockWriter.SLACK];
    }
    return bytes;
  }
}
