package feedshift.engine;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges neighbouring runs, and chooses which to merge. Lists of runs are oldest first. */
public final class Runs {
  /** The runs from {@code from} up to but not including {@code to}. */
  public record Span(int from, int to) {}

  /** How many memory runs a store keeps before it merges some. */
  public static final int MEMORY_RUNS = 4;

  private static final int WIDEST_MERGE = 16;

  /** How strongly a small merge is preferred to a large one that is as well balanced. */
  private static final double SIZE_PENALTY = 0.4;

  private Runs() {}

  /**
   * Writes the sum of the runs to the builder, which the caller finishes and closes. They are whole
   * if their store has no older run.
   */
  public static void merge(
      List<Table> tables, List<? extends Run> runs, boolean isWhole, RunBuilder out, Pacer pacer) {
    for (Table table : tables) {
      scan(table, runs, isWhole, out.table(table), pacer);
    }
  }

  /** Passes on the sum of the runs' cells of one table, in order. */
  public static void scan(
      Table table, List<? extends Run> runs, boolean isWhole, CellSink out, Pacer pacer) {
    TableMerge.merge(table, firstCells(table, runs), Long.MAX_VALUE, isWhole, out, pacer);
  }

  /** A cursor at the table's first cell in each run that has one. */
  static List<Cells> firstCells(Table table, List<? extends Run> runs) {
    List<Cells> cursors = new ArrayList<>();
    for (Run run : runs) {
      Cells cells = run.cells(table);
      if (cells.next()) {
        cursors.add(cells);
      }
    }
    return cursors;
  }

  /**
   * The neighbours to merge next, or null if there are no more than {@code limit} runs.
   *
   * <p>A merge does the most for each byte it writes when it takes many runs of like size, and the
   * entropy of their sizes measures just that.
   */
  public static @Nullable Span chooseMerge(List<? extends Run> runs, int limit) {
    if (runs.size() <= limit) {
      return null;
    }
    Span best = null;
    double bestScore = -1;
    for (int from = 0; from < runs.size(); from++) {
      double total = 0;
      double weightedLogs = 0;
      for (int last = from; last < Math.min(runs.size(), from + WIDEST_MERGE); last++) {
        double size = (double) Math.max(1, runs.get(last).bytes());
        total += size;
        weightedLogs += size * StrictMath.log(size);
        double entropy = StrictMath.log(total) - weightedLogs / total;
        double score = entropy / StrictMath.pow(total, SIZE_PENALTY);
        if (last > from && score > bestScore) {
          best = new Span(from, last + 1);
          bestScore = score;
        }
      }
    }
    return best;
  }
}
