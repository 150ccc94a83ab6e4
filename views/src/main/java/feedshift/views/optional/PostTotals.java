package feedshift.views.optional;

import feedshift.core.event.Counters.Subject;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import feedshift.views.directory.PostRecord;
import feedshift.views.directory.Remains;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Records;
import feedshift.views.sort.Workspace;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shown posts of each user and restaurant, by type.
 *
 * <p>Neither a delete nor the log's post directory says what type a post has. So each of the two
 * subjects keeps a byte of <em>facts</em> about the post. Its arrival sets the bits of its type and
 * rating, and it counts until a further bit says that it has ended for good. A last bit says that
 * it is taken down. The log tells of each change of that one once, and it flips.
 */
public final class PostTotals implements Part {
  /** The sums of a subject: one for each type of post, in their order, and then the stars. */
  public static final int SUMS = 4;

  public static final int STARS = 3;

  private static final int TYPE_MASK = 3;
  private static final int ENDED = 4;
  private static final int TAKEN_DOWN = 64;
  private static final int RATING_SHIFT = 3;

  private static final int SUBJECT = 2;
  private static final int KIND = 3;
  private static final int FACTS = 4;
  private static final int WIDTH = 5;

  private final Table facts;
  private final Table sums;

  PostTotals(int firstId) {
    Table.CellMerger union =
        (older, newer, out) -> out.putByte(combine(older.getByte(), newer.getByte()));
    facts = new Table(firstId, "post_facts", false, union);
    sums = new Table(firstId + 1, "post_totals", false, (Table.CellMerger) SumCell::merge);
  }

  /** A {@link SumCell} at (a user or restaurant, the ordinal of its {@link Subject}). */
  public Table sums() {
    return sums;
  }

  public CellKey sumsOf(Subject kind, long subject) {
    return new CellKey(sums.id(), subject, kind.ordinal(), OwnerHash.NOBODY);
  }

  @Override
  public List<Table> tables() {
    return List.of(facts, sums);
  }

  private static int combine(int facts, int more) {
    return ((facts | more) & ~TAKEN_DOWN) | ((facts ^ more) & TAKEN_DOWN);
  }

  /** Takes an event that the post directory has a record of. */
  void derive(EventView event, ViewChanges out) {
    long author = event.actor();
    long identity = identityOf(author, PostState.postId(event), out);
    if (event.type().isPost()) {
      int bits = event.rating() << RATING_SHIFT | (event.type().ordinal() + 1);
      bits |= out.isClosed(author) ? ENDED : 0;
      writeBoth(author, event.subject(), identity, event.contentHash(), bits, out);
    }
    for (PostRecord post : out.endedPosts(event)) {
      writeBoth(author, post.subject(), identity, post.contentHash(), ENDED, out);
    }
    for (PostRecord post : out.toggledPosts(event)) {
      writeBoth(author, post.subject(), identity, post.contentHash(), TAKEN_DOWN, out);
    }
  }

  void close(long author, Remains remains, ViewChanges out) {
    Stream.concat(remains.shown().stream(), remains.hidden().stream())
        .filter(PostRecord::isPost)
        .forEach(post ->
            writeBoth(
                author,
                post.subject(),
                identityOf(author, post.id(), out),
                post.contentHash(),
                ENDED,
                out));
  }

  private static long identityOf(long author, long id, ViewChanges out) {
    return Bytes.mix(out.owners().of(author) + id);
  }

  private void writeBoth(
      long author, long restaurant, long identity, long content, int bits, ViewChanges out) {
    write(Subject.USER, author, identity, content, bits, out);
    // The two cells have the same column, and a restaurant's id can be chosen to give the same row.
    long taken = rowOf(Subject.USER.ordinal(), author, identity);
    long other = identity;
    while (rowOf(Subject.RESTAURANT.ordinal(), restaurant, other) == taken) {
      other++;
    }
    write(Subject.RESTAURANT, restaurant, other, content, bits, out);
  }

  private static long rowOf(int kind, long subject, long identity) {
    return Bytes.mix(Bytes.mix(subject, kind), identity) >>> 1;
  }

  private void write(
      Subject kind, long subject, long identity, long content, int bits, ViewChanges out) {
    out.to(this, subject)
        .putByte(kind.ordinal())
        .putLong(subject)
        .putLong(identity)
        .putLong(content)
        .putByte(bits);
  }

  @Override
  public Advance newAdvance(Workspace space) {
    return new Counting(space);
  }

  private final class Counting implements Advance {
    private final Pacer pacer;

    /** The two hashes that are the key of a post's facts, a subject, its kind, and the facts. */
    private final RecordSorter changes;

    /** A subject, its kind, and a post's facts before and after the step. */
    private final RecordSorter changed;

    Counting(Workspace space) {
      pacer = space.pacer();
      changes = new RecordSorter(WIDTH, 2, space.part(2));
      changed = new RecordSorter(4, 2, space.part(2));
    }

    @Override
    public void add(ByteReader in) {
      int kind = in.getByte();
      long subject = in.getLong();
      changes
          .add(rowOf(kind, subject, in.getLong()), in.getLong() >>> 1)
          .set(SUBJECT, subject)
          .set(KIND, kind)
          .set(FACTS, in.getByte());
    }

    @Override
    public void write(Snapshot before, RunBuilder run) {
      CellSink out = run.table(facts);
      new StoredCells(before, facts, WIDTH, Counting::unite)
          .join(
              changes.sorted(),
              pacer,
              (batch, change, _, stored) -> apply(batch, change, stored, out));
      SumCell.writeAll(
          changed.sorted(),
          SUMS,
          (post, totals) -> {
            count((int) post.get(2), -1, totals);
            count((int) post.get(3), 1, totals);
          },
          run.table(sums));
    }

    private static boolean unite(RecordCursor change, Records batch, int last) {
      batch.set(last, FACTS, combine((int) batch.get(last, FACTS), (int) change.get(FACTS)));
      return true;
    }

    private void apply(Records batch, int change, @Nullable ByteReader stored, CellSink out) {
      int former = stored == null ? 0 : stored.getByte();
      int more = (int) batch.get(change, FACTS);
      int united = combine(former, more);
      if (united != former) {
        out.add(batch.get(change, 0), batch.get(change, 1), new byte[] {(byte) more}, 0, 1);
        changed
            .add(batch.get(change, SUBJECT), batch.get(change, KIND))
            .set(2, former)
            .set(3, united);
      }
    }

    private static void count(int bits, int sign, long[] totals) {
      if (bits != 0 && (bits & (ENDED | TAKEN_DOWN)) == 0) {
        totals[(bits & TYPE_MASK) - 1] += sign;
        totals[STARS] += (long) sign * (bits >>> RATING_SHIFT);
      }
    }

    @Override
    public void close() {
      changes.close();
      changed.close();
    }
  }
}
