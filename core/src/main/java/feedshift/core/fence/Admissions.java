package feedshift.core.fence;

import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * What other nodes have answered to this node's greetings. A peer that has this node on another
 * machine records the change only once two control nodes have admitted it. Admissions from before
 * that peer's doubt do not count, since a machine that was replaced has those too.
 */
final class Admissions {
  /** By node, the number of the last greeting that it admitted. */
  private final Map<Integer, Long> admitted = new HashMap<>();

  /**
   * By node that admits this one without having recorded it, the last greeting before that was
   * known.
   */
  private final Map<Integer, Long> doubtedAfter = new HashMap<>();

  /** By such a node, the process that has said so. */
  private final Map<Integer, Long> doubters = new HashMap<>();

  private long greetings;

  /** Numbers a greeting that is about to be sent. */
  long nextGreeting() {
    return ++greetings;
  }

  /** Notes an answer, and returns whether control must now be asked to confirm this machine. */
  boolean note(int node, long greeting, NodeApi.Greeted answer) {
    if (answer.isAdmitted()) {
      admitted.merge(node, greeting, Math::max);
    } else {
      admitted.remove(node);
    }
    if (answer.isAdmitted() && !answer.isRecorded()) {
      if (doubterOn(node) != answer.process()) {
        doubters.put(node, answer.process());
        doubtedAfter.remove(node);
      }
      return doubtedAfter.putIfAbsent(node, greetings) == null;
    }
    doubtedAfter.remove(node);
    return false;
  }

  long doubterOn(int node) {
    return doubters.getOrDefault(node, 0L);
  }

  /**
   * Whether a majority of the given control nodes have admitted this machine since a peer doubted
   * it.
   */
  boolean areConfirmedFor(int peer, int[] control) {
    long since = doubtedAfter.getOrDefault(peer, Long.MAX_VALUE);
    return Arrays.stream(control).filter(node -> admitted.getOrDefault(node, 0L) > since).count()
        > Layout.RAFT_REPLICAS / 2;
  }
}
