package feedshift.views.feeds;

import feedshift.core.feed.FeedKey;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the runs of one feed's row, entry by entry, so a row of any length takes little memory.
 * Reads, compactions and the list store all use it. One of these serves many rows in turn.
 */
public final class RowSum {
  /** One run's entries. */
  private static final class Part {
    final Chunk chunk = new Chunk();
    Table.RowPart cells;
    int run;

    /** Whether a marker voids the entry that it stands at. */
    boolean isVoid;

    /** For a digest: the rest of the chunk, from {@code nextKey} on, and without void entries. */
    @Nullable ChunkKeys keys;

    int nextKey;
    int endKey;

    /** Whether the chunk has not yet been asked for its keys. */
    boolean isFresh;

    Part(Table.RowPart cells) {
      this.cells = cells;
    }

    /** Moves to the next of the keys, which have no tags. */
    void takeKey(ChunkKeys from) {
      chunk.time = from.times[nextKey];
      chunk.id = from.ids[nextKey];
      chunk.author = from.authors[nextKey++];
      chunk.isRemoval = false;
    }
  }

  private final Runnable onVoidEntry;
  private final boolean passesInOrder;
  private final Markers markers = new Markers();
  private final Chunk current = new Chunk();
  private Part[] parts = {};

  /** The first so many parts have entries left. */
  private int open;

  private @Nullable FeedKey wholeAfter;
  private boolean isStarted;
  private long replaced;
  private long bytesOpened;

  public RowSum() {
    onVoidEntry = () -> {};
    passesInOrder = false;
  }

  /**
   * Takes what to run for each entry that a marker voids or a removal cancels. Such entries are
   * then passed in the feed's order, and {@link #entry} has their place, so a reader that gives up
   * knows how far it has come in all runs.
   */
  RowSum(Runnable onVoidEntry) {
    this.onVoidEntry = onVoidEntry;
    passesInOrder = true;
  }

  /** Starts on a row's parts, oldest first, and reads their markers. */
  public void start(List<? extends Table.RowPart> runs) {
    start(runs, null);
  }

  /**
   * The same for parts that may lack any of their entries up to a place. What this gives up to that
   * place means nothing.
   */
  void start(List<? extends Table.RowPart> runs, @Nullable FeedKey wholeAfter) {
    this.wholeAfter = wholeAfter;
    markers.clear();
    open = 0;
    replaced = 0;
    bytesOpened = 0;
    isStarted = false;
    if (parts.length < runs.size()) {
      parts = Arrays.copyOf(parts, runs.size());
    }
    for (int run = 0; run < runs.size(); run++) {
      Table.RowPart cells = runs.get(run);
      if (Chunk.count(cells.value()) == 0) {
        markers.overlay(cells.value(), run);
        if (!cells.next()) {
          continue;
        }
      }
      if (parts[open] == null) {
        parts[open] = new Part(cells);
      }
      parts[open].cells = cells;
      parts[open++].run = run;
    }
  }

  /** The sum of the parts' markers. */
  public Markers markers() {
    return markers;
  }

  /** How many of the entries that it has passed a reference has replaced. */
  long replaced() {
    return replaced;
  }

  /** What the row's chunks take, as far as it has come. */
  public long bytesOpened() {
    return bytesOpened;
  }

  private Chunk openChunk(Part part) {
    ByteReader cell = part.cells.value();
    bytesOpened += cell.remaining();
    part.isFresh = true;
    part.nextKey = 0;
    part.endKey = 0;
    return part.chunk.open(cell);
  }

  /** The entry that {@link #next} moved to. */
  public Chunk entry() {
    return current;
  }

  /** Passes on all the entries that are left. */
  public void drainTo(EntrySink out) {
    while (next()) {
      out.add(current);
      if (open == 1 && markers.isEmpty()) {
        // Most of a row is its oldest run's, and nothing is left that could cancel or void it.
        Part last = parts[--open];
        out.add(last.chunk);
        out.addRest(last.chunk);
        while (last.cells.next()) {
          out.addRest(openChunk(last));
        }
      }
    }
  }

  /**
   * Hashes all the entries that are left. Most of them are the oldest run's, and lie in long
   * stretches between the other runs', so they are read and hashed a stretch at a time.
   */
  public void hashInto(RowHash out) {
    while (next()) {
      out.add(current);
      while (open > 0 && hashLead(out)) {}
    }
  }

  /** Hashes the entries of one part that are newer than all of the others'. False if none is. */
  private boolean hashLead(RowHash out) {
    int lead = 0;
    long others = -1;
    for (int i = 1; i < open; i++) {
      others = Math.max(others, Math.min(parts[i].chunk.time, parts[lead].chunk.time));
      lead = parts[i].chunk.time > parts[lead].chunk.time ? i : lead;
    }
    Part part = parts[lead];
    if (part.chunk.time <= others || part.isVoid) {
      return false;
    }
    out.add(part.chunk);
    ChunkKeys keys = part.isFresh ? readKeys(part) : part.keys;
    int end = part.nextKey;
    while (keys != null && end < part.endKey && keys.times[end] > others) {
      end++;
    }
    if (keys != null && end > part.nextKey) {
      out.addKeys(keys, part.nextKey, end);
      part.nextKey = end;
    }
    advance(lead);
    return true;
  }

  private ChunkKeys readKeys(Part part) {
    ChunkKeys keys = part.keys == null ? new ChunkKeys() : part.keys;
    part.keys = keys;
    part.isFresh = false;
    int rest = part.chunk.passRest(keys);
    part.nextKey = keys.count - rest;
    part.endKey = markers.isEmpty() ? keys.count : dropVoid(keys, part.nextKey, part.run);
    return keys;
  }

  /** Returns where the keys that are left end. */
  private int dropVoid(ChunkKeys keys, int from, int run) {
    int end = from;
    for (int i = from; i < keys.count; i++) {
      if (!markers.voids(keys.authors[i], keys.times[i], run)) {
        keys.times[end] = keys.times[i];
        keys.ids[end] = keys.ids[i];
        keys.authors[end++] = keys.authors[i];
      }
    }
    return end;
  }

  /** Moves to the next entry or removal that no other run cancels. False at the end. */
  public boolean next() {
    if (!isStarted) {
      isStarted = true;
      for (int i = open - 1; i >= 0; i--) {
        openChunk(parts[i]);
        advance(i);
      }
    }
    while (open > 0) {
      int first = 0;
      boolean isTied = false;
      for (int i = 1; i < open; i++) {
        int order = parts[i].chunk.orderAgainst(parts[first].chunk);
        isTied = order == 0 || (isTied && order > 0);
        first = order < 0 ? i : first;
      }
      take(parts[first].chunk);
      if (!isTied) {
        boolean isVoid = parts[first].isVoid;
        advance(first);
        if (!isVoid) {
          return true;
        }
        onVoidEntry.run();
        continue;
      }
      if (addUpTies()) {
        return true;
      }
      // An entry and its removal have met.
      onVoidEntry.run();
      onVoidEntry.run();
    }
    return false;
  }

  private void take(Chunk entry) {
    current.time = entry.time;
    current.id = entry.id;
    current.author = entry.author;
    current.tag = entry.tag;
    current.isRemoval = entry.isRemoval;
  }

  /** Passes the current entry in all parts, and says whether anything is left of it. */
  private boolean addUpTies() {
    int balance = 0;
    for (int i = open - 1; i >= 0; i--) {
      if (parts[i].chunk.orderAgainst(current) == 0) {
        if (!parts[i].isVoid) {
          balance += parts[i].chunk.isRemoval ? -1 : 1;
        }
        advance(i);
      }
    }
    if (Math.abs(balance) > 1 && (wholeAfter == null || current.orderAgainst(wholeAfter) > 0)) {
      throw new DamagedData("a feed entry was applied twice");
    }
    current.isRemoval = balance < 0;
    return balance != 0;
  }

  /** Moves a part to its next entry that matters, or drops it. Lower parts keep their places. */
  private void advance(int index) {
    Part part = parts[index];
    Chunk chunk = part.chunk;
    if (part.nextKey < part.endKey) {
      part.takeKey(Objects.requireNonNull(part.keys));
      return;
    }
    while (true) {
      if (chunk.next()) {
        part.isVoid = !markers.isEmpty() && markers.voids(chunk.author, chunk.time, part.run);
        if (!part.isVoid || passesInOrder) {
          return;
        }
        replaced += markers.refersTo(chunk.author, chunk.time) ? 1 : 0;
      } else if (part.cells.next()) {
        openChunk(part);
      } else {
        parts[index] = parts[--open];
        parts[open] = part;
        return;
      }
    }
  }
}
