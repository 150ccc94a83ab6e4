package feedshift.store.apply;

import feedshift.views.ShardAdvance;
import feedshift.views.changes.Slice;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells how far one shard's build is, by the changes that it has read and the bytes that it has
 * written. The builder reads its changes through this, and any thread may ask.
 */
final class BuildProgress implements ShardAdvance.Slices {
  /** The part of a usual build's time that it takes to read the changes. */
  private static final double READING = 0.25;

  /** The size is a guess. Past this part of it, progress slows down and never reaches the end. */
  private static final double TRUSTED = 0.8;

  private final ShardAdvance.Slices slices;
  private final long changeBytes;
  private final double doneBefore;
  private final LongSupplier written;
  private final long writtenBefore;
  private final long expectedBytes;
  private volatile long readBytes;

  /**
   * Takes how many bytes of the changes were read before the build, a count of all the bytes that
   * the shard's store has written, and what the build adds.
   */
  BuildProgress(
      ShardAdvance.Slices slices, long readBefore, LongSupplier written, long expectedBytes) {
    this.slices = slices;
    this.written = written;
    this.expectedBytes = Math.max(1, expectedBytes);
    changeBytes = slices.bytes();
    doneBefore = READING * Math.min(1, (double) readBefore / Math.max(1, changeBytes));
    writtenBefore = written.getAsLong();
  }

  /** From 0 to below 1. */
  double share() {
    double writing = (double) (written.getAsLong() - writtenBefore) / expectedBytes;
    if (writing > TRUSTED) {
      double rest = 1 - TRUSTED;
      writing = 1 - rest * rest / (rest + writing - TRUSTED);
    }
    double done = READING * readBytes / Math.max(1, changeBytes) + (1 - READING) * writing;
    return done / (1 - doneBefore);
  }

  @Override
  public long bytes() {
    return slices.bytes();
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // only the builder's thread writes it
  public void forEach(Consumer<Slice> visitor) {
    slices.forEach(slice -> {
      visitor.accept(slice);
      readBytes += slice.length();
    });
  }

  @Override
  public void close() {
    slices.close();
  }
}
