package feedshift.engine;

import feedshift.runtime.Host;
import feedshift.runtime.Reservation;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends the memory that a node's cache does not use. In a move that is nearly all of it, until the
 * sorts have been read. The cache always comes first, and recalls what it needs. Safe on any
 * thread.
 */
public final class CacheLoans {
  /** Each borrower has a loan that is partly empty. */
  private static final int LEAST_LOANS_IN_CACHE = 256;

  /** Some memory outside the heap. */
  public final class Loan implements AutoCloseable {
    private final Reservation memory;
    private final long size;
    private final boolean isTouched;
    private final Consumer<Loan> onRecall;

    private Loan(long size, Consumer<Loan> onRecall) {
      this.size = size;
      this.onRecall = onRecall;
      Reservation touched = size == SpareMemory.PIECE_BYTES ? spare.take() : null;
      isTouched = touched != null;
      memory = touched == null ? host.reserve(size) : touched;
    }

    public MemorySegment bytes() {
      return memory.bytes().asSlice(0, size);
    }

    /** Gives the memory back while readers may still be at it, who then find zeros. */
    public void empty() {
      forget(this);
      memory.resize(0);
    }

    /** Call it once, when nothing uses the memory any more. */
    @Override
    public void close() {
      forget(this);
      memory.close();
    }
  }

  private final Host host;
  private final SpareMemory spare;
  private final LongSupplier unusedBytes;
  private final SequencedSet<Loan> loans = new LinkedHashSet<>();
  private long lentBytes;

  CacheLoans(Host host, SpareMemory spare, LongSupplier unusedBytes) {
    this.host = host;
    this.spare = spare;
    this.unusedBytes = unusedBytes;
  }

  public static CacheLoans of(Host host) {
    return NodeCache.of(host).loans;
  }

  /**
   * At least so many bytes, or null if the cache has no room for them.
   *
   * @param onRecall closes or empties the loan, unless that has happened. It runs on a thread that
   *     fills the cache, and may write to a disk
   */
  public @Nullable Loan borrow(long leastBytes, Consumer<Loan> onRecall) {
    long usual = Math.min(SpareMemory.PIECE_BYTES, host.cacheBytes() / LEAST_LOANS_IN_CACHE);
    Loan loan = add(Math.max(leastBytes, usual), onRecall);
    if (loan != null && !loan.isTouched) {
      spare.release(loan.size);
      loan.memory.resize(loan.size);
    }
    return loan;
  }

  /** Gets memory ready for so many more bytes of loans or of the cache, within the limit. */
  public void prepare(long bytes) {
    spare.grow(bytes, unusedBytes.getAsLong() - lentBytes());
  }

  private synchronized @Nullable Loan add(long size, Consumer<Loan> onRecall) {
    if (lentBytes + size > unusedBytes.getAsLong()) {
      return null;
    }
    loans.add(new Loan(size, onRecall));
    lentBytes += size;
    return loans.getLast();
  }

  private synchronized void forget(Loan loan) {
    lentBytes -= loans.remove(loan) ? loan.size : 0;
  }

  synchronized long lentBytes() {
    return lentBytes;
  }

  /** Recalls loans until the rest fit beside what the cache has taken. */
  void recallExcess() {
    for (Loan loan = takeExcess(); loan != null; loan = takeExcess()) {
      loan.onRecall.accept(loan);
    }
  }

  /** The newest is read last. */
  private synchronized @Nullable Loan takeExcess() {
    if (loans.isEmpty() || lentBytes <= unusedBytes.getAsLong()) {
      return null;
    }
    Loan loan = loans.getLast();
    forget(loan);
    return loan;
  }
}
