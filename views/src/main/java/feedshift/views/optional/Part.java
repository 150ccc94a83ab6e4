package feedshift.views.optional;

import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.views.sort.Workspace;
import java.util.List;

/**
 * A few tables of a view that one kind of change keeps current. Their content must depend only on
 * the set of events: not on their order, on repeats, or on how they are divided into steps.
 */
public interface Part {
  /** With consecutive ids. */
  List<Table> tables();

  /** Names the part in a slice. */
  default int id() {
    return tables().getFirst().id();
  }

  Advance newAdvance(Workspace space);

  /** The part's work in one step of one shard. */
  interface Advance extends AutoCloseable {
    /** Reads one change. */
    void add(ByteReader in);

    /** Writes what the changes add to a store that stands at {@code before}. */
    void write(Snapshot before, RunBuilder run);

    /** Writes any tables whose ids follow those of all parts, once every part has been written. */
    default void writeLast(RunBuilder run) {}

    @Override
    void close();
  }
}
