package feedshift.log.erase;

import feedshift.consensus.segment.EntryEditor;
import feedshift.core.api.LogApi.Place;
import feedshift.core.event.ErasedText;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.Places;
import feedshift.log.serve.DirectoryKeeper;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import feedshift.views.directory.DeletedTextCount;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica's post directory which texts belong to deleted posts. Its calls wait for the disk,
 * and throw {@link Refused} while the directory catches up.
 */
final class DeadTexts {
  /** How many events' worth of the directory's siblings an editor reads at a time. */
  private static final int WINDOW_EVENTS = 1 << 14;

  /** A pass reads and writes at most 64 MiB a second together, in steps of 256 KiB. */
  private static final long STEP_BYTES = 256 << 10;

  private static final long REST_NANOS = Duration.ofMillis(4).toNanos();

  private final Host host;
  private final DirectoryKeeper directory;
  private volatile Pace pace = Pace.STEADY;
  private final KeptTexts kept = new KeptTexts();
  private final LongAdder spentBytes = new LongAdder();

  DeadTexts(Host host, DirectoryKeeper directory) {
    this.host = host;
    this.directory = directory;
  }

  KeptTexts kept() {
    return kept;
  }

  /** Whether a place holds a delete of the post or comment whose text the event has. */
  boolean isDead(EventView event, Place place) {
    return directory.read(
        place, posts -> posts.isDeleted(event.actor(), PostState.postId(event), place));
  }

  /** Erases the event in place if its post is deleted within the horizon, and says if it has. */
  boolean eraseIfDead(EventView event, Place horizon) {
    boolean isDue = ErasedText.fitsIn(event) && isDead(event, horizon);
    if (isDue) {
      ErasedText.erase(event);
    } else if (ErasedText.lacksRoom(event) && !event.isBlank() && isDead(event, horizon)) {
      kept.note(event.actor());
    }
    return isDue;
  }

  /** Tells which events of a range have a text whose post is deleted within the horizon. */
  Predicate<EventView> deadIn(Place from, Place to, Place horizon) {
    if (horizon.equals(Places.START)) {
      return _ -> false;
    }
    LongSet deleted = deletedIds(from, to, horizon);
    return event ->
        event.hasText()
            && (!event.type().isPostOrComment() || deleted.contains(event.id()))
            && isDead(event, horizon);
  }

  /**
   * The ids of a range's posts that are deleted within the horizon. They are read in order, and
   * spare a look-up of every other post.
   */
  private LongSet deletedIds(Place from, Place to, Place horizon) {
    return directory.read(horizon, posts -> posts.deletedIds(from, to, horizon));
  }

  /** The steps of a {@link DeletedTextCount}. Each but the last gives null. */
  Supplier<@Nullable Long> counting(long author, Place clean, Place end) {
    var count = new DeletedTextCount(author, clean, end, host.heapBytes() / 64);
    return () -> directory.readSliceOf(count, end);
  }

  /** What its editors have read and written. */
  long spentBytes() {
    return spentBytes.sum();
  }

  /** Holds for all of its editors. */
  void setPace(Pace pace) {
    this.pace = pace;
  }

  /** Erases in this replica's own entries. One thread uses it at a time. */
  EntryEditor ownEditor(Place horizon) {
    return new Editor(horizon, true);
  }

  /** The same for entries whose offsets may be those of another history. */
  EntryEditor foreignEditor(Place horizon) {
    return new Editor(horizon, false);
  }

  private final class Editor implements EntryEditor {
    private final Place horizon;
    private final boolean isOwnLog;
    private Place windowEnd = Places.START;
    private LongSet deletedInWindow = LongSet.of();
    private boolean hasErased;
    private long unpacedBytes;

    Editor(Place horizon, boolean isOwnLog) {
      this.horizon = horizon;
      this.isOwnLog = isOwnLog;
    }

    @Override
    public boolean edit(long index, byte[] bytes, int offset, int length) {
      LogEntry entry = new LogEntry(index, bytes, offset, length);
      Place end = entry.after().place();
      if (isOwnLog && !windowEnd.holds(end)) {
        windowEnd = new Place(end.east() + WINDOW_EVENTS, end.west() + WINDOW_EVENTS);
        deletedInWindow = deletedIds(entry.before().place(), windowEnd, horizon);
      }
      hasErased = false;
      entry.forEach((event, _, _, _) -> {
        if (!isOwnLog || !event.type().isPostOrComment() || deletedInWindow.contains(event.id())) {
          hasErased |= eraseIfDead(event, horizon);
        }
      });
      return hasErased;
    }

    @Override
    public void spent(long bytes) {
      spentBytes.add(bytes);
      for (unpacedBytes += bytes; unpacedBytes >= STEP_BYTES; unpacedBytes -= STEP_BYTES) {
        if (pace != Pace.UNLIMITED) {
          host.rest(REST_NANOS);
        }
      }
    }
  }
}
