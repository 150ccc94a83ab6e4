package feedshift.views.changes;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.directory.Closes;
import feedshift.views.directory.DirectoryCloses;
import feedshift.views.directory.DirectoryReader;
import feedshift.views.directory.PostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final Dc[] STREAMS = Dc.values();

  private final List<byte[]> pieces = new ArrayList<>();
  private final ByteWriter piece = new ByteWriter();

  private final Closes closes;

  /** The closed actors that the range has events of, as {@link Closes#of} takes them. */
  private final Long2ObjectMap<@Nullable List<PostRecord>> closed = new Long2ObjectOpenHashMap<>(0);

  /** The code of an event that needs no jump. */
  private long expected = -1;

  /** Takes a directory that covers the range's end, and reads it until the last event is added. */
  public RangeEvents(DirectoryReader directory, Place from, Place to) {
    closes = new DirectoryCloses(directory, from, to);
    for (Dc stream : STREAMS) {
      Long2ObjectMap<List<PostRecord>> siblings =
          directory.read(posts -> posts.siblings(stream, from, to));
      piece.putVarLong(siblings.size());
      for (var entry : siblings.long2ObjectEntrySet()) {
        piece
            .putVarLong(entry.getLongKey())
            .putSized(PostRecord.write(entry.getValue(), new ByteWriter()).toArray());
      }
    }
    endPiece();
  }

  /** Takes what {@link ChangeWriter#add} takes. */
  public void add(EventView event, Dc stream, long offset, boolean counts) {
    if (event.type() == EventType.CLOSE) {
      noteClosed(event.actor(), closes.take(event.actor(), stream, offset));
    } else if (PostRecord.isKeptFor(event.type()) && closes.isClosed(event.actor())) {
      noteClosed(event.actor(), null);
    }
    long code = offset << 2 | stream.ordinal() << 1 | (counts ? 1 : 0);
    if (code != expected) {
      piece.putVarLong(JUMP).putVarLong(code);
    }
    expected = following(code);
    if (piece.putSized(event.array(), event.offset(), event.length()).size() >= PIECE_BYTES) {
      endPiece();
    }
  }

  /** The code of the same stream's next event, if it counts alike. */
  private static long following(long code) {
    return code + (1 << 2);
  }

  private void endPiece() {
    pieces.add(piece.toArray());
    piece.clear();
  }

  private void noteClosed(long actor, @Nullable List<PostRecord> takenAway) {
    closed.put(actor, takenAway == null ? closed.get(actor) : takenAway);
  }

  /** There is always more than one piece. */
  public List<byte[]> finish() {
    endPiece();
    if (!closed.isEmpty()) {
      piece.put(pieces.getFirst(), 0, pieces.getFirst().length);
      for (var entry : closed.long2ObjectEntrySet()) {
        List<PostRecord> takenAway = entry.getValue();
        piece.putLong(entry.getLongKey()).putVarLong(takenAway == null ? 0 : takenAway.size() + 1);
        if (takenAway != null) {
          PostRecord.write(takenAway, piece);
        }
      }
      pieces.set(0, piece.toArray());
    }
    return pieces;
  }

  /** Gives a writer that has had all of the range's events. */
  public static ChangeWriter unpack(List<byte[]> pieces, Sharding sharding, Place from, Place to) {
    ByteReader first = new ByteReader(pieces.getFirst());
    ChangeWriter writer = new ChangeWriter(sharding, siblingsIn(first), closesIn(first), from, to);
    EventView event = new EventView();
    long code = 0;
    for (byte[] piece : pieces.subList(1, pieces.size())) {
      for (ByteReader in = new ByteReader(piece); in.hasRemaining(); ) {
        int size = in.getSize();
        if (size == JUMP) {
          code = in.getVarLong();
        } else {
          event.wrap(piece, in.skip(size), size);
          writer.add(event, STREAMS[(int) (code >> 1) & 1], code >> 2, (code & 1) != 0);
          code = following(code);
        }
      }
    }
    return writer;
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

  private static Closes closesIn(ByteReader in) {
    Long2ObjectMap<@Nullable List<PostRecord>> closed = new Long2ObjectOpenHashMap<>(0);
    while (in.hasRemaining()) {
      long actor = in.getLong();
      long count = in.getVarLong() - 1;
      closed.put(
          actor,
          count < 0 ? null : Stream.generate(() -> PostRecord.read(in)).limit(count).toList());
    }
    return Closes.of(closed);
  }
}
