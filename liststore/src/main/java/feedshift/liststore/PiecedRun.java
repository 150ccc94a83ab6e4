package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Cells;
import feedshift.engine.MemoryRun;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Table;
import feedshift.runtime.Pacer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A run in pieces of whole rows, which are appended one by one. Each piece is freed as soon as it
 * is folded, so a rebuilt shard is never in memory twice.
 */
final class PiecedRun implements Run {
  private final ArrayDeque<Run> pieces = new ArrayDeque<>();

  /** Hands over the next piece, or null after the last. */
  @Nullable Run take() {
    return pieces.poll();
  }

  @Override
  public Cells cells(Table table) {
    throw new UnsupportedOperationException("only the pieces are read");
  }

  @Override
  public boolean mayContain(Table table, long row, long column) {
    return true;
  }

  @Override
  public long bytes() {
    return pieces.stream().mapToLong(Run::bytes).sum();
  }

  static final class Builder implements RunBuilder {
    private final long pieceBytes;
    private final Pacer pacer;
    private final PiecedRun run = new PiecedRun();
    private RunBuilder piece;
    private long bytes;

    Builder(long pieceBytes, Pacer pacer) {
      this.pieceBytes = pieceBytes;
      this.pacer = pacer;
      piece = MemoryRun.builder(pacer);
    }

    @Override
    public CellSink table(Table table) {
      return new CellSink() {
        private CellSink out = piece.table(table);
        private long lastRow = -1;

        @Override
        public void add(long row, long column, byte[] value, int offset, int length) {
          if (row != lastRow && bytes >= pieceBytes) {
            run.pieces.add(piece.finish());
            piece = MemoryRun.builder(pacer);
            out = piece.table(table);
            bytes = 0;
          }
          lastRow = row;
          bytes += length;
          out.add(row, column, value, offset, length);
        }
      };
    }

    @Override
    public Run finish() {
      run.pieces.add(piece.finish());
      return run;
    }

    @Override
    public void close() {
      piece.close();
    }
  }
}
