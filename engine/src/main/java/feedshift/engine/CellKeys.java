package feedshift.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Keys that a reader is about to get, in tables that are read by cell. */
public final class CellKeys {
  private final List<Table> tables = new ArrayList<>();
  private final LongArrayList keys = new LongArrayList();

  public void add(Table table, long row, long column) {
    tables.add(table);
    keys.add(row);
    keys.add(column);
  }

  public void clear() {
    tables.clear();
    keys.clear();
  }

  int size() {
    return tables.size();
  }

  Table table(int key) {
    return tables.get(key);
  }

  long row(int key) {
    return keys.getLong(2 * key);
  }

  long column(int key) {
    return keys.getLong(2 * key + 1);
  }
}
