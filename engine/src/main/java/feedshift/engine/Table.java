package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.SecretHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of wide rows, and how its cells from different runs add up.
 *
 * @param id its place in the store's list of tables
 * @param readByRow true if reads scan a row, false if they name a cell; filters hold that key
 * @param packing how files may hold its cells in fewer bytes, if they can
 */
public record Table(
    int id, String name, boolean readByRow, Merger merger, @Nullable Packing packing) {
  public Table(int id, String name, boolean readByRow, Merger merger) {
    this(id, name, readByRow, merger, null);
  }

  /** A key's hash for the indexes in memory. The stored filters have {@link Filter#hash}. */
  long slotHash(long row, long column) {
    return SecretHash.of(row, readByRow ? 0 : column);
  }

  /** Adds up runs. It is associative, since compaction may merge any neighbouring runs. */
  public sealed interface Merger {}

  /** Adds up the values of equal keys. */
  @FunctionalInterface
  public non-sealed interface CellMerger extends Merger {
    void merge(ByteReader older, ByteReader newer, ByteWriter out);
  }

  /** Adds up whole rows. A row that only one run has is copied as it is. */
  @FunctionalInterface
  public non-sealed interface RowMerger extends Merger {
    /**
     * Merges one row. Each part, oldest first, stands at its first cell of the row. This takes all
     * of the row's cells from every part, through {@link RowPart#next}. That may merge a memtable's
     * next row, so this can be called again before it has returned.
     *
     * @param isWhole whether the store has no older run than these
     */
    void merge(long row, List<RowPart> parts, boolean isWhole, CellSink out);
  }

  /** One run's cells of one row. */
  public interface RowPart {
    ByteReader value();

    /** Moves to the row's next cell. False at the row's end, after which it is not used again. */
    boolean next();
  }
}
