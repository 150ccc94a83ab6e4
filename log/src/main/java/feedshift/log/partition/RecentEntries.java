package feedshift.log.partition;

import feedshift.core.config.Dc;
import feedshift.runtime.Bytes;
import feedshift.views.sort.Search;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;

/**
 * The newest committed entries, in memory. The replica's loop adds; any thread reads, with no lock.
 */
public final class RecentEntries {
  private static final int CAPACITY = 4096;
  private static final int BYTES_PER_SLOT = 64;
  private static final int MOST_SLOTS = 1 << 17;
  private static final long[] NO_ACTORS = {};

  /** An entry, and its actors if it is of the home stream. */
  public record Held(LogEntry entry, long[] actors) {}

  /** The entries after {@code before}, at one moment. */
  public static final class Window {
    private final LogPoint before;

    /** Shared with later windows, which only fill it further. */
    private final Held[] held;

    private final int size;

    private Window(LogPoint before, Held[] held, int size) {
      this.before = before;
      this.held = held;
      this.size = size;
    }

    public LogPoint before() {
      return before;
    }

    public LogPoint end() {
      return size == 0 ? before : held[size - 1].entry().after();
    }

    /** The entries from the first that passes a test, which all later ones pass too. */
    public List<Held> from(Predicate<LogPoint> test) {
      List<Held> all = Arrays.asList(held).subList(0, size);
      return all.subList(Search.firstPassing(all, each -> test.test(each.entry().after())), size);
    }
  }

  private final Dc home;

  /** The home position before the entries that it has held without a gap. */
  private volatile long startPosition;

  /**
   * By a hash of the actor, the home position after the last event that has left the window. So one
   * actor's long texts do not make every reader wait for the cut that holds them.
   */
  private final AtomicLongArray droppedEnds;

  private final long maxBytes;
  private volatile Window window;

  public RecentEntries(Dc home, LogPoint start, long maxBytes) {
    this.home = home;
    this.maxBytes = maxBytes;
    startPosition = start.place().position(home);
    droppedEnds = new AtomicLongArray(Math.clamp(maxBytes / BYTES_PER_SLOT, 1, MOST_SLOTS));
    window = new Window(start, new Held[CAPACITY], 0);
  }

  public Window window() {
    return window;
  }

  public LogPoint committed() {
    return window.end();
  }

  /**
   * A home position that holds all of an actor's events before any window that was taken so far.
   */
  public long droppedEnd(long actor) {
    return Math.max(startPosition, droppedEnds.get(slotOf(actor)));
  }

  private int slotOf(long actor) {
    return Math.floorMod(Bytes.mix(actor), droppedEnds.length());
  }

  private void drop(Held held) {
    long end = held.entry().after().place().position(home) - held.actors().length;
    for (long actor : held.actors()) {
      droppedEnds.setRelease(slotOf(actor), ++end);
    }
  }

  /** Goes on after a later entry, without those in between. */
  public void skipTo(LogPoint point) {
    startPosition = point.place().position(home);
    window = new Window(point, new Held[CAPACITY], 0);
  }

  public void add(LogEntry entry) {
    Window kept = window;
    if (kept.size == CAPACITY || kept.end().eventBytes() - kept.before.eventBytes() > maxBytes) {
      kept = newerHalf(kept);
    }
    kept.held[kept.size] = new Held(entry, entry.stream() == home ? entry.actors() : NO_ACTORS);
    window = new Window(kept.before, kept.held, kept.size + 1);
  }

  /** Puts an erased copy in an entry's place, if it is still held. Readers may get either. */
  public void replace(LogEntry erased) {
    List<Held> from = window.from(point -> point.index() >= erased.after().index());
    if (!from.isEmpty() && from.getFirst().entry().after().equals(erased.after())) {
      from.set(0, new Held(erased, from.getFirst().actors()));
    }
  }

  private Window newerHalf(Window full) {
    long keepAfter = full.end().eventBytes() - maxBytes / 2;
    int keep =
        Math.min(CAPACITY / 2, full.from(point -> point.eventBytes() > keepAfter).size() - 1);
    int first = full.size - keep;
    Arrays.stream(full.held, 0, first).forEach(this::drop);
    Held[] held = new Held[CAPACITY];
    System.arraycopy(full.held, first, held, 0, keep);
    return new Window(full.held[first - 1].entry().after(), held, keep);
  }
}
