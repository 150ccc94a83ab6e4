package feedshift.views.sort;

import java.util.List;

/**
 * Merges sorted runs of records with a tree of losers, which takes one comparison for each level.
 * It starts at the first record, if there is one.
 */
public final class RecordCursor {
  private final int width;
  private final int keys;
  private final RecordRun[] runs;

  /**
   * Each run's first two keys, side by side. An ended run has -1, which is highest without a sign.
   */
  private final long[] heads;

  /** For each inner node of the tree, the run that lost there. Node 1 is the root. */
  private final int[] losers;

  private int winner;
  private RecordRun current;

  /** Takes at least one run. */
  RecordCursor(List<RecordRun> runs, int width, int keys) {
    this.width = width;
    this.keys = keys;
    this.runs = runs.toArray(new RecordRun[0]);
    heads = new long[2 * runs.size()];
    losers = new int[runs.size()];
    for (int run = 0; run < runs.size(); run++) {
      readHead(run, 0);
    }
    winner = play(1);
    current = this.runs[winner];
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
    boolean leftWins = precedes(left, right);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  public boolean hasRecord() {
    return heads[2 * winner] >= 0;
  }

  /** Whether there is a record, and its first field is this key. */
  public boolean isAt(long key) {
    return heads[2 * winner] == key;
  }

  public long get(int field) {
    return current.fields[current.at + field];
  }

  public void advance() {
    int best = winner;
    long first = heads[2 * best];
    long second = heads[2 * best + 1];
    readHead(best, width);
    if (keys <= 2 && heads[2 * best] == first && heads[2 * best + 1] == second) {
      return;
    }
    for (int node = (best + runs.length) >>> 1; node > 0; node >>>= 1) {
      int other = losers[node];
      // The winner cannot be guessed, so the two are swapped by a mask and not by a branch.
      int swap = (best ^ other) & (precedes(other, best) ? -1 : 0);
      losers[node] = other ^ swap;
      best ^= swap;
    }
    winner = best;
    current = runs[best];
  }

  private void readHead(int number, int step) {
    RecordRun run = runs[number];
    boolean hasRecord = run.advance(step);
    heads[2 * number] = hasRecord ? run.fields[run.at] : -1;
    heads[2 * number + 1] = hasRecord && keys > 1 ? run.fields[run.at + 1] : 0;
  }

  @SuppressWarnings("ShortCircuitBoolean") // neither side costs as much as a branch
  private boolean precedes(int one, int other) {
    long first = heads[2 * one] ^ Long.MIN_VALUE;
    long otherFirst = heads[2 * other] ^ Long.MIN_VALUE;
    long second = heads[2 * one + 1];
    long otherSecond = heads[2 * other + 1];
    if (keys > 2 && first == otherFirst && second == otherSecond && heads[2 * one] >= 0) {
      return precedesInLaterKeys(runs[one], runs[other]);
    }
    return first < otherFirst | (first == otherFirst & second < otherSecond);
  }

  private boolean precedesInLaterKeys(RecordRun one, RecordRun other) {
    int field = 2;
    while (field + 1 < keys && one.fields[one.at + field] == other.fields[other.at + field]) {
      field++;
    }
    return one.fields[one.at + field] < other.fields[other.at + field];
  }
}
