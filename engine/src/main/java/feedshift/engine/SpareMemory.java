package feedshift.engine;

import feedshift.runtime.Host;
import feedshift.runtime.Reservation;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Memory that is touched before a replay or while it waits for the network, and lent as it is, or
 * given back just before the cache takes as much. On a virtual machine a first touch costs about 2
 * s a GB, and a touch of what was freed a moment ago a fortieth of that. Safe on any thread.
 */
final class SpareMemory {
  static final long PIECE_BYTES = 8 << 20;

  private final Host host;
  private final ArrayDeque<Reservation> pieces = new ArrayDeque<>();
  private long wanted;

  SpareMemory(Host host) {
    this.host = host;
  }

  /** Adds so many bytes, up to a total. */
  void grow(long bytes, long mostBytes) {
    for (long due = addWanted(bytes, mostBytes); due > 0; due--) {
      Reservation piece = host.reserve(PIECE_BYTES);
      piece.resize(PIECE_BYTES);
      keep(piece);
    }
  }

  /** Returns how many pieces that adds. */
  private synchronized long addWanted(long bytes, long mostBytes) {
    long before = wanted / PIECE_BYTES;
    wanted = Math.max(wanted, Math.min(wanted + bytes, mostBytes));
    return wanted / PIECE_BYTES - before;
  }

  private synchronized void keep(Reservation piece) {
    pieces.add(piece);
    trim();
  }

  /** A whole piece, which the caller closes, or null if there is none. */
  synchronized @Nullable Reservation take() {
    wanted -= pieces.isEmpty() ? 0 : PIECE_BYTES;
    return pieces.poll();
  }

  synchronized void release(long bytes) {
    wanted = Math.max(0, wanted - bytes);
    trim();
  }

  void release() {
    release(Long.MAX_VALUE);
  }

  synchronized long bytes() {
    return PIECE_BYTES * pieces.size();
  }

  private void trim() {
    while (bytes() > wanted) {
      pieces.pop().close();
    }
  }
}
