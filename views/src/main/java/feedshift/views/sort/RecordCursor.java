package feedshift.views.sort;

import java.util.List;

/** Merges sorted runs of records. It starts at the first record, if there is one. */
public final class RecordCursor {
  private final int width;
  private final int keys;

  /** A binary heap of the runs that have records left. */
  private final RecordRun[] heap;

  private int size;

  RecordCursor(List<RecordRun> runs, int width, int keys) {
    this.width = width;
    this.keys = keys;
    heap = new RecordRun[runs.size()];
    for (RecordRun run : runs) {
      if (run.advance(0)) {
        heap[size++] = run;
      }
    }
    for (int parent = size / 2 - 1; parent >= 0; parent--) {
      siftDown(parent);
    }
  }

  public boolean hasRecord() {
    return size > 0;
  }

  /** Whether there is a record, and its first field is this key. */
  public boolean isAt(long key) {
    return size > 0 && get(0) == key;
  }

  public long get(int field) {
    RecordRun run = heap[0];
    return run.fields[run.at + field];
  }

  public void advance() {
    if (!heap[0].advance(width)) {
      heap[0] = heap[--size];
    }
    if (size > 1) {
      siftDown(0);
    }
  }

  private void siftDown(int from) {
    RecordRun run = heap[from];
    int at = from;
    for (int child; (child = 2 * at + 1) < size; at = child) {
      child += child + 1 < size && precedes(heap[child + 1], heap[child]) ? 1 : 0;
      if (!precedes(heap[child], run)) {
        break;
      }
      heap[at] = heap[child];
    }
    heap[at] = run;
  }

  private boolean precedes(RecordRun one, RecordRun other) {
    int field = 0;
    while (field + 1 < keys && one.fields[one.at + field] == other.fields[other.at + field]) {
      field++;
    }
    return one.fields[one.at + field] < other.fields[other.at + field];
  }
}
