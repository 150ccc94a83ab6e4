package feedshift.views.changes;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.event.ShortEvent;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.directory.PostDirectory;
import feedshift.views.directory.PostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Packs all that a {@link ChangeWriter} needs for a range, so that another node can derive the
 * changes. Copying events costs a log node a fraction of what deriving them does. The format is in
 * docs/formats/wire.md, and the reasons are in journal/relays-derive.md.
 */
public final class RangeEvents {
  /** The collector gives larger arrays a costlier kind of page. */
  private static final int PIECE_BYTES = 224 << 10;

  /** In the place of an event's size, this says that the place of the next event follows. */
  private static final int JUMP = 0;

  /** In that place, these stand for a like or an unlike, of which only three ids follow. */
  private static final int LIKE = 1;

  private static final int UNLIKE = 2;

  private static final Dc[] STREAMS = Dc.values();

  private final List<byte[]> pieces = new ArrayList<>();
  private final ByteWriter piece = new ByteWriter();

  /** The code of an event that needs no jump. */
  private long expected = -1;

  /**
   * Takes each stream's {@link PostDirectory#siblings} in the range.
   *
   * @param sendsMarksOnce see {@link ChangeWriter#sendingMarksOnce}. The log decides that, since it
   *     chooses the range's length
   */
  public RangeEvents(List<Long2ObjectMap<List<PostRecord>>> byStream, boolean sendsMarksOnce) {
    for (Long2ObjectMap<List<PostRecord>> siblings : byStream) {
      piece.putVarLong(siblings.size());
      for (var entry : siblings.long2ObjectEntrySet()) {
        piece
            .putVarLong(entry.getLongKey())
            .putSized(PostRecord.write(entry.getValue(), new ByteWriter()).toArray());
      }
    }
    piece.putByte(sendsMarksOnce ? 1 : 0);
    endPiece();
  }

  /** Takes what {@link ChangeWriter#add} takes. */
  public void add(EventView event, Dc stream, long offset, boolean counts) {
    begin(stream, offset, counts);
    if (event.type() == EventType.LIKE || event.type() == EventType.UNLIKE) {
      putLike(event.type() == EventType.LIKE, event.actor(), event.subject(), event.post());
    } else {
      piece.putSized(event.array(), event.offset(), event.length());
    }
  }

  /** Does the same for a {@link ShortEvent}'s bytes. It adds no other event, and returns false. */
  public boolean addIfShort(
      byte[] bytes, int at, int length, Dc stream, long offset, boolean counts) {
    if (ShortEvent.isLikeOrUnlike(bytes, at, length)) {
      begin(stream, offset, counts);
      putLike(
          ShortEvent.is(EventType.LIKE, bytes, at),
          ShortEvent.actor(bytes, at),
          ShortEvent.subject(bytes, at),
          ShortEvent.post(bytes, at, length));
      return true;
    }
    if (ShortEvent.isFollowOrUnfollow(bytes, at, length)) {
      begin(stream, offset, counts);
      piece.putSized(bytes, at, length);
      return true;
    }
    return false;
  }

  private void begin(Dc stream, long offset, boolean counts) {
    if (piece.size() >= PIECE_BYTES) {
      endPiece();
    }
    long code = offset << 2 | stream.ordinal() << 1 | (counts ? 1 : 0);
    if (code != expected) {
      piece.putVarLong(JUMP).putVarLong(code);
    }
    expected = following(code);
  }

  /** It only raises counters, so its id and time would be two fifths of its bytes for nothing. */
  private void putLike(boolean isLike, long actor, long author, long post) {
    piece.putByte(isLike ? LIKE : UNLIKE).putLong(actor).putLong(author).putLong(post);
  }

  /** The code of the same stream's next event, if it counts alike. */
  private static long following(long code) {
    return code + (1 << 2);
  }

  private void endPiece() {
    pieces.add(piece.toArray());
    piece.clear();
  }

  /** There is always more than one piece. */
  public List<byte[]> finish() {
    endPiece();
    return pieces;
  }

  /** Gives a writer that has had all of the range's events. */
  public static ChangeWriter unpack(List<byte[]> pieces, Sharding sharding, Place from, Place to) {
    ByteReader first = new ByteReader(pieces.getFirst());
    ChangeWriter writer = new ChangeWriter(sharding, siblingsIn(first), from, to);
    writer.sendingMarksOnce(first.hasRemaining() && first.getByte() != 0);
    EventView event = new EventView();
    ByteWriter like = new ByteWriter();
    long code = 0;
    for (byte[] piece : pieces.subList(1, pieces.size())) {
      for (ByteReader in = new ByteReader(piece); in.hasRemaining(); ) {
        int size = in.getSize();
        if (size == JUMP) {
          code = in.getVarLong();
          continue;
        }
        if (size == LIKE || size == UNLIKE) {
          readLike(size == LIKE ? EventType.LIKE : EventType.UNLIKE, in, like.clear());
          event.wrap(like.array(), 0, like.size());
        } else {
          event.wrap(piece, in.skip(size), size);
        }
        writer.add(event, STREAMS[(int) (code >> 1) & 1], code >> 2, (code & 1) != 0);
        code = following(code);
      }
    }
    return writer;
  }

  private static void readLike(EventType type, ByteReader in, ByteWriter out) {
    long actor = in.getLong();
    long author = in.getLong();
    new Event(actor, 0, 0, type, author, in.getLong(), 0, null, null).write(out);
  }

  private static List<Long2ObjectMap<List<PostRecord>>> siblingsIn(ByteReader in) {
    List<Long2ObjectMap<List<PostRecord>>> byStream = new ArrayList<>();
    while (byStream.size() < STREAMS.length) {
      Long2ObjectMap<List<PostRecord>> siblings = new Long2ObjectOpenHashMap<>();
      for (long left = in.getVarLong(); left > 0; left--) {
        siblings.put(
            in.getVarLong(), PostRecord.readInto(new ArrayList<>(), new ByteReader(in.getSized())));
      }
      byStream.add(siblings);
    }
    return byStream;
  }
}
