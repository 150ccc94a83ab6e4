package feedshift.views.feeds;

import feedshift.engine.CellSink;
import feedshift.engine.Touches;
import feedshift.views.changes.Header;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;

/**
 * What a step gives to the rows of one feed table. A delivery names an author's posts in a {@link
 * PostTable}, so the sort by row handles one record for each author, not one for each entry.
 */
final class Deliveries implements AutoCloseable {
  /** Decides how far each delivery is cut. */
  @FunctionalInterface
  interface Limit {
    Limit NONE = (_, _, _, _) -> Long.MAX_VALUE;

    /**
     * The most entries that the delivery may bring. The feed refers to the rest.
     *
     * @param isEarlier whether they are for a new follower
     * @param hasOlder whether the log has left older posts out of these
     */
    long most(long author, long count, boolean isEarlier, boolean hasOlder);
  }

  private static final int MARKER_CODE = 2;
  private static final int READ_SLOTS = 64;
  private static final int COUNT_BITS = 8;
  private static final int MOST_COUNT = (1 << COUNT_BITS) - 1;
  private static final int HEAD_SHIFT = COUNT_BITS + 1;

  private final StepPosts posts;
  private final Workspace space;

  /**
   * A row, and the slot of a head, over the number of its headers as far as that fits, over a 1 if
   * it is among the posts for new followers.
   */
  private final RecordSorter deliveries;

  /** A row, an author, and twice the boundary, plus 1 for a reset. */
  private final RecordSorter markers;

  private final Header header = new Header();
  private final PostTable.Reader changes;
  private final PostTable.Reader earlier;

  /** The next deliveries, whose posts have been touched. */
  private final long[] batch = new long[2 * Touches.BATCH];

  private final long[] lines = new long[Touches.BATCH * PostTable.MOST_TOUCHED_LINES];
  private int next;
  private int batched;

  Deliveries(StepPosts posts, Workspace space) {
    this.posts = posts;
    this.space = space;
    changes = posts.changes().new Reader(READ_SLOTS);
    earlier = posts.forNewFollowers().new Reader(READ_SLOTS);
    deliveries = new RecordSorter(2, 1, space.part(2));
    markers = new RecordSorter(3, 2, space.part(4));
  }

  /** Gives a row the changes of the author whose head is in the slot. */
  void addChanges(long row, long slot, long count) {
    deliveries.add(row, slot << HEAD_SHIFT | Math.min(count, MOST_COUNT) << 1);
  }

  /** Gives a row the earlier posts of the author whose head is in the slot. */
  void addEarlier(long row, long slot, long count) {
    deliveries.add(row, slot << HEAD_SHIFT | Math.min(count, MOST_COUNT) << 1 | 1);
  }

  void addMarker(long row, long author, long boundary, boolean resets) {
    markers.add(row, author).set(MARKER_CODE, boundary << 1 | (resets ? 1 : 0));
  }

  /** Writes the rows. */
  void write(Limit limit, CellSink out, ChangedRows changed) {
    RecordCursor sorted = deliveries.sorted();
    RecordCursor marks = markers.sorted();
    try (RowDraft draft = new RowDraft(space.part(4))) {
      while (hasDelivery(sorted) || marks.hasRecord()) {
        long row = next < batched ? batch[next] : marks.get(0);
        row = marks.hasRecord() ? Math.min(row, marks.get(0)) : row;
        for (; marks.isAt(row); marks.advance()) {
          long code = marks.get(MARKER_CODE);
          draft.mark(marks.get(1), code >>> 1, (code & 1) != 0);
        }
        for (; hasDelivery(sorted) && batch[next] == row; next += 2) {
          expand(batch[next + 1], limit, draft);
        }
        draft.write(row, out);
        changed.add(row);
      }
    }
  }

  private boolean hasDelivery(RecordCursor sorted) {
    if (next == batched) {
      next = 0;
      for (batched = 0; batched < batch.length && sorted.hasRecord(); sorted.advance()) {
        batch[batched++] = sorted.get(0);
        batch[batched++] = sorted.get(1);
      }
      touch(0);
      touch(1);
    }
    return next < batched;
  }

  /** Touches the posts of the batch's deliveries that have this lowest bit. */
  private void touch(int lowestBit) {
    int count = 0;
    for (int at = 1; at < batched; at += 2) {
      if ((batch[at] & 1) == lowestBit) {
        count = PostTable.listLines(batch[at] >>> HEAD_SHIFT, headersOf(batch[at]), lines, count);
      }
    }
    tableOf(lowestBit).touch(lines, count);
  }

  private static int headersOf(long delivery) {
    return (int) delivery >>> 1 & MOST_COUNT;
  }

  private PostTable tableOf(long delivery) {
    return (delivery & 1) == 0 ? posts.changes() : posts.forNewFollowers();
  }

  private void expand(long delivery, Limit limit, RowDraft draft) {
    boolean isEarlier = (delivery & 1) != 0;
    PostTable.Reader table = isEarlier ? earlier : changes;
    long head = delivery >>> HEAD_SHIFT;
    table.expect(head, 1 + headersOf(delivery));
    long count = table.read(head, header).time;
    long author = header.id;
    boolean hasOlder =
        isEarlier
            && !posts.isFromStart()
            && table.read(head + count, header).kind == Header.Kind.BOUNDARY;
    long most = limit.most(author, count, isEarlier, hasOlder);
    long boundary = count > most ? table.read(head + 1 + most, header).time : 0;
    long end = head + 1 + Math.min(count, most);
    boundary = table.deliver(head + 1, end, author, boundary, draft);
    if (boundary > 0) {
      draft.mark(author, boundary, false);
    }
  }

  @Override
  public void close() {
    deliveries.close();
    markers.close();
  }
}
