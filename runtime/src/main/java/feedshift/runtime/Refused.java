package feedshift.runtime;

import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** Why a call got no answer. An expected outcome, so it carries no stack trace. */
public final class Refused extends RuntimeException {
  /** What the caller can conclude. */
  public enum Reason {
    /** No connection, or it broke. The request may have been handled. */
    UNREACHABLE,
    /** No answer in time. The request may have been handled. */
    TIMEOUT,
    /** Ask the leader, which may be {@link #leader}. */
    NOT_LEADER,
    /** The replica is catching up, or does not hold what was asked for. Ask another. */
    NOT_READY,
    /** The cut has left the replica's window. Start again at a newer one. */
    CUT_TOO_OLD,
    /** The epoch is not in force at that cut, or belongs to the other store. */
    STALE_EPOCH,
    /** A queue is full. Slow down. */
    OVERLOADED,
    DISK_FULL,
    FAILED,
    /** The callee stopped leading with the request in its log, where it may yet commit. */
    IN_DOUBT,
    /** The answer needs the archive, and the request may not wait for it or has waited in vain. */
    NEEDS_ARCHIVE;

    /** Whether the request may have had its effect, or may still have it. */
    public boolean leavesDoubt() {
      return this == UNREACHABLE || this == TIMEOUT || this == IN_DOUBT;
    }
  }

  public static final int NO_LEADER = -1;

  private final Reason reason;
  private final int leader;

  public Refused(Reason reason, String detail) {
    this(reason, detail, NO_LEADER);
  }

  public Refused(Reason reason, String detail, int leader) {
    super(detail, null, false, false);
    this.reason = reason;
    this.leader = leader;
  }

  /** What a caller is told when a handler fails. Anything but a refusal is also logged. */
  public static Refused forFailure(Method<?, ?> method, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof Refused refusal) {
      return refusal;
    }
    LoggerFactory.getLogger(Refused.class).error("The {} call failed", method.name(), cause);
    return new Refused(Reason.FAILED, cause.toString());
  }

  public Reason reason() {
    return reason;
  }

  /** The node that is thought to lead, or {@link #NO_LEADER}. */
  public int leader() {
    return leader;
  }
}
