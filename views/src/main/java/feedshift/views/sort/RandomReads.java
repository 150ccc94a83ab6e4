package feedshift.views.sort;

import feedshift.engine.CacheLoans;
import feedshift.engine.Lines;
import feedshift.engine.Touches;
import feedshift.runtime.Pacer;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Objects;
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
  private final long size;
  private volatile MemorySegment current;

  /** It is set before the copy becomes current. */
  private long copyAddress;

  private CacheLoans.@Nullable Loan loan;
  private boolean isRecalled;

  public RandomReads(MemorySegment original) {
    this.original = original;
    size = original.byteSize();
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
        copyAddress = copy.address();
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
    return size;
  }

  /**
   * Reads a little at each of some places; see {@link Touches}. One loop for all sorts of memory
   * would make a call for each read once it has met several, and the reads would not overlap.
   */
  public void touch(long[] places, int count) {
    MemorySegment all = current;
    long sum = 0;
    if (all.isNative()) {
      long address = all.address();
      for (int i = 0; i < count; i++) {
        sum += Lines.ALL.get(ValueLayout.JAVA_BYTE, address + Objects.checkIndex(places[i], size));
      }
    } else {
      for (int i = 0; i < count; i++) {
        sum += all.get(ValueLayout.JAVA_BYTE, places[i]);
      }
    }
    Touches.keep(sum);
  }

  /** For hints. What is read from it may be zeros. */
  public MemorySegment unchecked() {
    return current;
  }

  /** Copies some of the bytes to the start of an array. */
  @SuppressWarnings({
    "ReferenceEquality",
    "MemorySegmentReferenceEquality"
  }) // it asks whether the copy was recalled meanwhile
  public void read(long at, byte[] into, int length) {
    MemorySegment from = current;
    if (from != original) {
      // Java finds out anew in each call what sort of segment it has, unless that is a constant.
      Objects.checkFromIndexSize(at, length, size);
      MemorySegment.copy(Lines.ALL, ValueLayout.JAVA_BYTE, copyAddress + at, into, 0, length);
      VarHandle.acquireFence();
      if (from == current) {
        return;
      }
    }
    readOriginal(at, into, length);
  }

  private void readOriginal(long at, byte[] into, int length) {
    MemorySegment.copy(original, ValueLayout.JAVA_BYTE, at, into, 0, length);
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
