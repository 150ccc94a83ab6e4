package feedshift.views.sort;

import java.util.Arrays;
import java.util.List;

/**
 * Merges sorted runs of records with a tree of losers, which takes one comparison for each level.
 * It starts at the first record, if there is one.
 */
public final class RecordCursor {
  private static final int SECOND = 1;
  private static final int RUN = 2;
  private static final int NODE = 3;

  private final int width;
  private final int keys;

  /** The runs that have records left. */
  private RecordRun[] runs;

  /**
   * For each inner node, the first two keys and the number of the run that lost there. Node 1 is
   * the root. With the keys at hand, no level's reads wait for the level below.
   */
  private final long[] losers;

  private int winner;
  private RecordRun current;

  /** The current record's first key, or -1 at the end. */
  private long firstKey;

  /** Takes at least one run. */
  RecordCursor(List<RecordRun> runs, int width, int keys) {
    this.width = width;
    this.keys = keys;
    this.runs = runs.toArray(new RecordRun[0]);
    losers = new long[NODE * runs.size()];
    current = runs.getFirst();
    restart();
  }

  /** Leaves out the runs that have ended, so that no key need stand for an end. */
  private void restart() {
    runs = Arrays.stream(runs).filter(run -> run.advance(0)).toArray(RecordRun[]::new);
    firstKey = -1;
    if (runs.length > 0) {
      winner = play(1);
      current = runs[winner];
      firstKey = get(0);
    }
  }

  /**
   * Fills the tree below a node, and returns its winner. The runs are the nodes after the inner.
   */
  private int play(int node) {
    if (node >= runs.length) {
      return node - runs.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins = precedes(runs[left], runs[right]);
    int loser = leftWins ? right : left;
    losers[NODE * node] = runs[loser].fields[runs[loser].at];
    losers[NODE * node + SECOND] = secondKey(runs[loser]);
    losers[NODE * node + RUN] = loser;
    return leftWins ? left : right;
  }

  public boolean hasRecord() {
    return firstKey >= 0;
  }

  /** Whether there is a record, and its first field is this key. */
  public boolean isAt(long key) {
    return firstKey == key;
  }

  public long get(int field) {
    return current.fields[current.at + field];
  }

  public void advance() {
    if (!current.advance(width)) {
      restart();
      return;
    }
    long first = get(0);
    long second = secondKey(current);
    long best = winner;
    long[] tree = losers;
    for (int node = (winner + runs.length) >>> 1; node > 0; node >>>= 1) {
      int at = NODE * node;
      // The winner cannot be guessed, so the two are swapped by a mask and not by a branch.
      long swap = (tree[at] - first + ((tree[at + SECOND] - second) >> 63)) >> 63;
      if (keys > 2 && ((tree[at] ^ first) | (tree[at + SECOND] ^ second)) == 0) {
        swap = precedes(runs[(int) tree[at + RUN]], runs[(int) best]) ? -1 : 0;
      }
      first = exchange(tree, at, first, swap);
      second = exchange(tree, at + SECOND, second, swap);
      best = exchange(tree, at + RUN, best, swap);
    }
    winner = (int) best;
    current = runs[winner];
    firstKey = first;
  }

  private static long exchange(long[] tree, int at, long value, long mask) {
    long differing = (tree[at] ^ value) & mask;
    tree[at] ^= differing;
    return value ^ differing;
  }

  private long secondKey(RecordRun run) {
    return keys > 1 ? run.fields[run.at + 1] : 0;
  }

  private boolean precedes(RecordRun one, RecordRun other) {
    int field = 0;
    while (field + 1 < keys && one.fields[one.at + field] == other.fields[other.at + field]) {
      field++;
    }
    return one.fields[one.at + field] < other.fields[other.at + field];
  }
}
