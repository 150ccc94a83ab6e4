package feedshift.liststore;

import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.views.Tables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard in memory: a {@link Window} of recent runs over an unversioned {@link Base}. All upkeep
 * runs on the appender's thread, a bounded amount in each call.
 */
public final class ListStore implements Store {
  /**
   * What a call may fold besides its share of the appends, so that any backlog drains. Every shard
   * pays it in every cut, so it has to be a small part of the time between cuts.
   */
  private static final long LEAST_FOLD_BYTES = 16 << 10;

  private static final int FOLDED_PER_APPENDED_BYTE = 4;
  private static final long MOST_PIECE_BYTES = 16 << 20;
  private static final long SMALL_HEAP_BYTES = 2L << 30;

  private final Window window;
  private final long leastFoldBytes;
  private final long pieceBytes;
  private volatile Base base;
  private volatile byte[] position = {};
  private long appendedBytes;

  public ListStore(Host host) {
    this(
        host.heapBytes() < SMALL_HEAP_BYTES ? 64 : 1024,
        LEAST_FOLD_BYTES,
        Math.min(MOST_PIECE_BYTES, host.heapBytes() / 16));
  }

  ListStore(int buckets, long leastFoldBytes, long pieceBytes) {
    this.pieceBytes = pieceBytes;
    this.leastFoldBytes = leastFoldBytes;
    window = new Window(Tables.all());
    base = new Base(Tables.all(), buckets);
  }

  @Override
  public long version() {
    return window.newest();
  }

  @Override
  public byte[] position() {
    return position.clone();
  }

  @Override
  public RunBuilder newRun(long expectedBytes, Pacer pacer) {
    return new PiecedRun.Builder(pieceBytes, pacer);
  }

  @Override
  public void append(Run run, byte[] position) {
    appendedBytes += run.bytes();
    PiecedRun pieces = (PiecedRun) run;
    for (Run piece; (piece = pieces.take()) != null; ) {
      window.append(piece);
    }
    this.position = position.clone();
  }

  @Override
  public @Nullable Snapshot read(long version) {
    Base current = base; // before the window is asked, since close() empties that first
    List<Window.Layer> layers = window.open(version);
    return layers == null ? null : new ListSnapshot(current, layers, () -> window.release(version));
  }

  @Override
  public @Nullable Snapshot pin(long version) {
    return read(version);
  }

  @Override
  public void forgetBefore(long version) {
    window.forgetBefore(version);
    long budget = leastFoldBytes + FOLDED_PER_APPENDED_BYTE * appendedBytes;
    appendedBytes = 0;
    for (Window.Layer layer; budget > 0 && (layer = window.claimFoldable()) != null; ) {
      budget = base.fold(layer, budget);
      if (base.version() == layer.version()) {
        window.dropThrough(layer.version());
      }
    }
    window.mergePiles();
  }

  @Override
  public long bytes() {
    return base.bytes() + window.bytes();
  }

  /** How many runs a read of the newest version consults, besides the base. */
  int depth() {
    return window.depth();
  }

  @Override
  public void close() {
    window.close();
    base = new Base(Tables.all(), 1);
  }
}
