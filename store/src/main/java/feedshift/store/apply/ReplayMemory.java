package feedshift.store.apply;

import org.jspecify.annotations.Nullable;

/**
 * The heap that a node keeps for replays of its main tables. While there is none, one optional
 * view's backfill may borrow it. A view's own memory is so small that most of its sorting would go
 * through the disk. See journal/a-shorter-move.md. The node's loop owns it.
 */
public final class ReplayMemory {
  /** A replay. */
  interface User {
    /** Whether it waits for a pause to end. */
    boolean isHeld();

    void cancel();
  }

  /** What a view's backfill is to do. */
  enum Answer {
    BORROW,
    WAIT,
    DO_WITHOUT
  }

  private final long bytes;
  private @Nullable User owner;
  private @Nullable User borrower;

  public ReplayMemory(long bytes) {
    this.bytes = bytes;
  }

  long bytes() {
    return bytes;
  }

  /**
   * A replay of the main tables begins. A borrower stops, and later goes on from its saved fetch.
   */
  void claim(User replay) {
    owner = replay;
    if (borrower != null) {
      borrower.cancel();
    }
  }

  Answer ask(User backfill) {
    User user = owner != null ? owner : borrower;
    if (user == null || user.equals(backfill)) {
      borrower = backfill;
      return Answer.BORROW;
    }
    return user.isHeld() ? Answer.DO_WITHOUT : Answer.WAIT;
  }

  /** Call it when any replay has ended. */
  void release(User replay) {
    owner = replay.equals(owner) ? null : owner;
    borrower = replay.equals(borrower) ? null : borrower;
  }
}
