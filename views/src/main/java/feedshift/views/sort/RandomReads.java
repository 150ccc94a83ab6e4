package feedshift.views.sort;

import feedshift.engine.CacheLoans;
import feedshift.runtime.Pacer;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Unchanging bytes that are read at random. The heap and mapped files have small pages, so on a
 * virtual machine each such read first waits for its page's address. While the node's cache has
 * memory to spare, which has huge pages, the reads go to a copy there. Safe on any thread.
 */
public final class RandomReads implements AutoCloseable {
  /** The processor remembers the addresses of about so many bytes of small pages. */
  private static final long LEAST_COPIED_BYTES = 8 << 20;

  private static final long SLICE_BYTES = 1 << 20;

  private final MemorySegment original;
  private volatile MemorySegment current;
  private CacheLoans.@Nullable Loan loan;
  private boolean isRecalled;

  public RandomReads(MemorySegment original) {
    this.original = original;
    current = original;
  }

  /** Makes the copy, if that is worth it and the scratch space can borrow the memory. */
  public RandomReads copyWith(@Nullable Scratch scratch, Pacer pacer) {
    CacheLoans loans = scratch == null ? null : scratch.loans();
    return loans == null || size() < LEAST_COPIED_BYTES ? this : copyWith(loans, pacer);
  }

  RandomReads copyWith(CacheLoans loans, Pacer pacer) {
    CacheLoans.Loan borrowed = loans.borrow(size(), this::recall);
    if (borrowed == null) {
      return this;
    }
    synchronized (this) {
      loan = borrowed;
    }
    MemorySegment copy = borrowed.bytes().asSlice(0, size());
    try {
      for (long at = 0; at < size(); at += SLICE_BYTES, pacer.step()) {
        MemorySegment.copy(original, at, copy, at, Math.min(SLICE_BYTES, size() - at));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    synchronized (this) {
      if (isRecalled) {
        close();
      } else {
        current = copy;
      }
    }
    return this;
  }

  /** A reader may be under way, so the addresses stay until the close. */
  private synchronized void recall(CacheLoans.Loan recalled) {
    isRecalled = true;
    current = original;
    if (recalled.equals(loan)) {
      recalled.empty();
    }
  }

  public long size() {
    return original.byteSize();
  }

  /** For touches and hints. What is read from it may be zeros. */
  public MemorySegment unchecked() {
    return current;
  }

  /** Copies some of the bytes to the start of an array. */
  @SuppressWarnings({
    "ReferenceEquality",
    "MemorySegmentReferenceEquality"
  }) // it asks whether the copy was recalled meanwhile
  public void read(long at, byte[] into, int length) {
    MemorySegment from;
    do {
      from = current;
      MemorySegment.copy(from, ValueLayout.JAVA_BYTE, at, into, 0, length);
      VarHandle.acquireFence();
    } while (from != current);
  }

  /** Nothing may be reading it any more. */
  @Override
  public synchronized void close() {
    current = original;
    if (loan != null) {
      loan.close();
      loan = null;
    }
  }
}
