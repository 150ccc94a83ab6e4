package feedshift.store;

import feedshift.core.Cut;
import feedshift.runtime.Host;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a row node that holds nothing run a few {@link MockMove}s, so that the real one meets
 * compiled code. Cold, it would spend a third of its processor time on compiling, in bursts that no
 * throttle can pace. It happens once, and ends as soon as the node gets a copy.
 */
final class MoveRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(MoveRehearsal.class);
  static final String FOLDER = "rehearsal";

  /** A smaller log is moved before the compiler matters. */
  static final long LEAST_EVENTS = 1_000_000;

  private static final long LEAST_HEAP_BYTES = 1L << 30;

  /** Each stage discards code that was compiled for the one before, until all have been seen. */
  private static final int MOVES = 4;

  private final StoreNode node;
  private final Host host;
  private final Copies realCopies;
  private final ReadService reads;
  private @Nullable MockMove move;
  private boolean isWanted;
  private int begun;
  private int pagesRead;
  private long began;

  MoveRehearsal(StoreNode node, Copies realCopies, ReadService reads, boolean isWanted) {
    this.node = node;
    this.realCopies = realCopies;
    this.reads = reads;
    host = node.host();
    this.isWanted = isWanted;
    if (host.disk().list().contains(FOLDER)) {
      deleteFolder();
    }
  }

  static boolean suits(Host host) {
    return host.gainsFromRehearsal() && host.heapBytes() >= LEAST_HEAP_BYTES;
  }

  /** Begins or ends, given whether the node has nothing else to do. */
  void follow(boolean isIdle, @Nullable Cut newest) {
    isWanted &= isIdle;
    if (!isWanted && move != null) {
      move.cancel();
    } else if (isWanted && begun == 0 && newest != null && newest.events() >= LEAST_EVENTS) {
      began = host.nanoTime();
      next();
    }
  }

  int pagesRead() {
    return pagesRead;
  }

  private void next() {
    MockMove next = new MockMove(node, FOLDER, ++begun, this::ended);
    move = next;
    reads.rehearseOn(next.copies());
    next.start();
  }

  private void ended(boolean isComplete) {
    pagesRead += Objects.requireNonNull(move).pagesRead();
    move = null;
    reads.rehearseOn(realCopies);
    deleteFolder();
    isWanted &= isComplete && begun < MOVES;
    if (isWanted) {
      next();
    } else {
      LOG.info(
          "rehearsed {} moves in {} ms",
          isComplete ? begun : begun - 1,
          TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - began));
    }
  }

  private void deleteFolder() {
    try {
      host.disk().delete(FOLDER);
    } catch (UncheckedIOException e) {
      LOG.warn("the folder {} stays until the next start: {}", FOLDER, e.getMessage());
      isWanted = false;
    }
  }
}
