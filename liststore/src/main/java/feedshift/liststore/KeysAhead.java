package feedshift.liststore;

import feedshift.engine.Lines;
import feedshift.engine.Touches;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * Touches the slots and newest blocks of a batch of keys; see {@link Touches}. Each step is a loop
 * of its own, so that many of its misses overlap.
 */
final class KeysAhead {
  private static final int LINE_BYTES = 64;

  private final Pages pages;
  private final Lines lines = new Lines();
  private final long[] hashes = new long[Touches.BATCH];
  private final long[] buckets = new long[Touches.BATCH];
  private final long[] slots = new long[Touches.BATCH];
  private final long[] ends = new long[Touches.BATCH];
  private final int[] bytes = new int[Touches.BATCH];
  private int count;

  KeysAhead(Pages pages) {
    this.pages = pages;
  }

  void add(Index index, long hash) {
    hashes[count] = hash;
    buckets[count] = index.bucket(hash);
    bytes[count] = index.notedBytes;
    if (++count == hashes.length) {
      touch();
    }
  }

  void touch() {
    for (int i = 0; i < count; i++) {
      long bucket = buckets[i];
      long first = bucket == 0 ? 0 : pages.place((int) bucket, Blocks.ROW_HEAD_BYTES);
      slots[i] = first + (long) Long.BYTES * Index.home(hashes[i], bucket);
      ends[i] = first + (long) Long.BYTES * Index.slots(bucket);
      if (bucket != 0) {
        lines.add(slots[i]);
        // A search often goes on in the next line.
        lines.add(Math.min(slots[i] + LINE_BYTES / 2, ends[i] - 1));
      }
    }
    lines.touch();
    for (int i = 0; i < count; i++) {
      // A slot on the disk may be damaged, and then leads anywhere.
      if (!pages.isOnDisk((int) buckets[i])) {
        noteBlock(i);
      }
    }
    lines.touch();
    count = 0;
  }

  private void noteBlock(int key) {
    for (long at = slots[key]; at < ends[key]; at += Long.BYTES) {
      long slot = Lines.ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, at);
      if (slot == 0) {
        return;
      }
      if (slot >>> Integer.SIZE == hashes[key]) {
        VarHandle.acquireFence();
        long start = pages.place((int) slot, 0);
        long last = pages.line((int) slot, bytes[key] - 1);
        for (long line = start; line < last; line += LINE_BYTES) {
          lines.add(line);
        }
        lines.add(last);
        return;
      }
    }
  }
}
