package feedshift.log.ingest;

import feedshift.core.api.LogApi.Append;
import feedshift.core.api.LogApi.AppendKey;
import feedshift.core.api.LogApi.Appended;
import feedshift.core.api.LogApi.Outcome;
import feedshift.core.api.LogApi.Repeat;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.event.EventView;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.Places;
import feedshift.log.partition.RecentEntries;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Refused;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds what an append saved before its answer was lost. Sent again, those events look like
 * duplicates, but the entries name the key of the append that brought them. Only a repeat reads the
 * keys, so no replica keeps an index of them. See journal/repeated-appends.md.
 */
public final class EarlierAttempts {
  private record Content(long actor, long id, long hash) {
    Content(EventView event) {
      this(event.actor(), event.id(), event.contentHash());
    }
  }

  private EarlierAttempts() {}

  /** The keys under which the log may store an append of so many events. */
  public static List<AppendKey> keysOf(Append append, int events, Layout layout) {
    if (append.keys().isEmpty() || !layout.isAtLeast(ClusterVersion.V0_12_0)) {
      return List.of(new AppendKey(AppendKey.NONE, events));
    }
    long named = 0;
    for (AppendKey key : append.keys()) {
      named += Integer.toUnsignedLong(key.events());
    }
    if (named != events) {
      throw new Refused(
          Refused.Reason.FAILED, "the keys name %d events of %d".formatted(named, events));
    }
    return append.keys();
  }

  /**
   * Counts as saved what a repeat's earlier attempts have saved, if the entries in memory show it.
   * All that the repeat was judged against must be committed.
   */
  static Appended countIn(Appended answer, Inbox.Request request, RecentEntries recent, Dc home) {
    Repeat repeat = request.repeat();
    long key = request.keys().getFirst().value();
    if (repeat == null || key == AppendKey.NONE) {
      return answer;
    }
    long from = repeat.homePosition();
    RecentEntries.Window window = recent.window();
    boolean seesEveryKey =
        window.before().place().position(home) <= from
            && from <= window.end().place().position(home);
    Set<Content> saved = new HashSet<>();
    for (RecentEntries.Held held : window.from(point -> point.place().position(home) > from)) {
      if (held.entry().stream() == home) {
        long offset = held.entry().after().place().position(home) - held.actors().length;
        for (AppendKey each : held.entry().keys()) {
          seesEveryKey &= each.value() != AppendKey.NONE;
          if (each.value() == key) {
            addSaved(held.entry(), offset, offset + each.events(), saved);
          }
          offset += each.events();
        }
      }
    }
    // The first attempt that arrives saves all that is new, so no other key matters once it is
    // found.
    return saved.isEmpty() && !seesEveryKey
        ? answer
        : answer.covering(withSaved(answer.outcomes(), request, saved));
  }

  private static void addSaved(LogEntry entry, long from, long to, Set<Content> saved) {
    entry.forEach(
        Places.with(Places.START, entry.stream(), from),
        Places.with(Places.START, entry.stream(), to),
        (event, _, _, verdict) -> {
          if (verdict == LogEntry.FIRST) {
            saved.add(new Content(event));
          }
        });
  }

  /** An event that the append holds twice is saved only the first time. */
  private static byte[] withSaved(byte[] outcomes, Inbox.Request request, Set<Content> saved) {
    byte[] all = outcomes.clone();
    ByteReader in = new ByteReader(request.events().bytes());
    EventView event = new EventView();
    for (int i = 0; !saved.isEmpty() && i < all.length; i++) {
      if (saved.remove(new Content(event.wrapNext(in)))) {
        all[i] = (byte) Outcome.SAVED.ordinal();
      }
    }
    return all;
  }
}
