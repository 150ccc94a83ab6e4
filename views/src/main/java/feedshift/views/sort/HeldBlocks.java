package feedshift.views.sort;

import feedshift.engine.CacheLoans;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a {@link ScratchFile} that are in borrowed memory, and not on the disk. They have
 * their places in the file all the same, and are written there if their memory is recalled. Safe on
 * any thread.
 */
final class HeldBlocks {
  private static final int WRITE_BYTES = 256 << 10;

  /** A stretch of the file. Its fields change only under the lock. */
  private static final class Piece {
    final CacheLoans.Loan loan;
    final MemorySegment bytes;
    final long start;
    long end;
    long unreadBytes;
    boolean isClosed;

    Piece(CacheLoans.Loan loan, long start) {
      this.loan = loan;
      this.start = start;
      bytes = loan.bytes();
      end = start;
    }
  }

  private final CacheLoans loans;
  private final DiskFile file;
  private final NavigableMap<Long, Piece> pieces = new TreeMap<>();

  /** The piece that takes more blocks. */
  private @Nullable Piece last;

  /** Why some blocks are neither here nor in the file. */
  private @Nullable RuntimeException loss;

  HeldBlocks(CacheLoans loans, DiskFile file) {
    this.loans = loans;
    this.file = file;
  }

  /** Takes blocks that come after all others in the file. False if there is no memory for them. */
  synchronized boolean add(long position, byte[] blocks, int length) {
    Piece piece = last;
    if (piece == null || piece.end != position || position + length > endOfRoom(piece)) {
      CacheLoans.Loan loan = loans.borrow(length, this::recall);
      if (loan == null) {
        return false;
      }
      piece = new Piece(loan, position);
      pieces.put(position, piece);
      last = piece;
    }
    MemorySegment.copy(
        MemorySegment.ofArray(blocks), 0, piece.bytes, position - piece.start, length);
    piece.end += length;
    piece.unreadBytes += length;
    return true;
  }

  private static long endOfRoom(Piece piece) {
    return piece.start + piece.bytes.byteSize();
  }

  synchronized boolean has(long position) {
    return pieceAt(position) != null;
  }

  private @Nullable Piece pieceAt(long position) {
    if (loss != null) {
      throw loss;
    }
    Map.Entry<Long, Piece> found = pieces.floorEntry(position);
    return found != null && position < found.getValue().end ? found.getValue() : null;
  }

  /** Copies a block to the start of the array. False if it is in the file. */
  synchronized boolean read(long position, byte[] into, int length) {
    Piece piece = pieceAt(position);
    if (piece != null) {
      copy(piece, position, into, length);
    }
    return piece != null;
  }

  private static void copy(Piece piece, long position, byte[] into, int length) {
    MemorySegment.copy(piece.bytes, position - piece.start, MemorySegment.ofArray(into), 0, length);
  }

  /** Says, once, that a block will not be read again. */
  synchronized void discard(long position, int length) {
    Piece piece = pieceAt(position);
    if (piece != null) {
      piece.unreadBytes -= length;
      if (piece.unreadBytes == 0) {
        close(piece);
      }
    }
  }

  /** The disk is written without the lock, so the file's owner goes on meanwhile. */
  private void recall(CacheLoans.Loan loan) {
    Piece piece = seal(loan);
    if (piece == null) {
      return;
    }
    byte[] buffer = new byte[(int) Math.min(WRITE_BYTES, piece.end - piece.start)];
    try {
      for (long at = piece.start; at < piece.end; at += buffer.length) {
        int length = (int) Math.min(buffer.length, piece.end - at);
        if (copyIfOpen(piece, at, buffer, length)) {
          file.write(at, buffer, 0, length);
        }
      }
    } catch (RuntimeException failure) {
      // The cache has done nothing wrong, so it is the owner who hears of this.
      lose(piece, failure);
    }
    close(piece);
  }

  private synchronized @Nullable Piece seal(CacheLoans.Loan loan) {
    Piece piece = pieces.values().stream().filter(it -> it.loan == loan).findAny().orElse(null);
    last = piece == last ? null : last;
    return piece;
  }

  private synchronized boolean copyIfOpen(Piece piece, long position, byte[] into, int length) {
    if (!piece.isClosed) {
      copy(piece, position, into, length);
    }
    return !piece.isClosed;
  }

  private synchronized void lose(Piece piece, RuntimeException failure) {
    loss = piece.isClosed ? loss : failure;
  }

  private synchronized void close(Piece piece) {
    if (!piece.isClosed) {
      piece.isClosed = true;
      pieces.remove(piece.start);
      last = piece == last ? null : last;
      piece.loan.close();
    }
  }

  synchronized void close() {
    List.copyOf(pieces.values()).forEach(this::close);
  }
}
