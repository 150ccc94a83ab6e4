package feedshift.views.feeds;

import feedshift.core.feed.BlockedRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a row's entries, and tells when the last ones were one of a stretch's blocked runs. */
final class RunCheck {
  private final List<BlockedRun> runs;
  private int next;
  private @Nullable BlockedRun open;
  private int seen;
  private long sum;

  /** Takes runs in the feed's order. */
  RunCheck(List<BlockedRun> runs) {
    this.runs = runs;
  }

  /** The run that has begun, and whose last entry has yet to come. */
  @Nullable BlockedRun open() {
    return open;
  }

  /** Opens the run that begins with this entry, if there is one and no other is open. */
  boolean opensAt(Chunk entry) {
    while (open == null && next < runs.size()) {
      int order = entry.orderAgainst(runs.get(next).first());
      if (order < 0) {
        break;
      } else if (order == 0) {
        open = runs.get(next++);
        seen = 0;
        sum = 0;
        return true;
      }
      next++;
    }
    return false;
  }

  /** Takes the next entry. True if it ends the open run, and the row has that run unchanged. */
  boolean isMatchedBy(Chunk entry) {
    BlockedRun run = open;
    if (run == null) {
      return false;
    }
    sum += BlockedRun.hash(run.salt(), entry.time, entry.id, entry.author);
    if (++seen < run.count()) {
      return false;
    }
    open = null;
    return sum == run.sum();
  }
}
