package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import feedshift.core.event.ExportStamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from their stamps whether the exports in an input are whole, and whether any is missing
 * between them. The order of the lines and of the files makes no difference.
 */
final class BackupCheck {
  private record Started(String file, ExportStamp.Start stamp, boolean isEmpty) {
    int position() {
      return ExportStamp.fingerprint(stamp.position());
    }
  }

  private record Ended(String file, ExportStamp.End stamp) {}

  private final List<Started> starts = new ArrayList<>();
  private final List<Ended> ends = new ArrayList<>();
  private final List<String> emptyFiles = new ArrayList<>();
  private String file = "";
  private long events;
  private long exportedEvents;
  private long coveredEvents;
  private long checksum;
  private long uncoveredEvents;
  private long stampedCoveredEvents;

  /** The events and stamps that follow come from this file. */
  void nextFile(String name) {
    file = name;
    emptyFiles.add(name);
  }

  void note(InputEvent event) {
    noteContent();
    events++;
    exportedEvents += event.endsLikeAnExport() ? 1 : 0;
    byte[] json = event.json();
    if (ExportStamp.isCovered(json)) {
      coveredEvents++;
      checksum += ExportStamp.hash(json, 0, ExportStamp.startOfBlanks(json, json.length - 1));
    } else if (Rivals.isExported(event)) {
      uncoveredEvents++;
    }
  }

  void note(ExportStamp stamp) {
    noteContent();
    if (stamp.start() != null) {
      starts.add(
          new Started(file, stamp.start(), stamp.end() != null && stamp.end().events() == 0));
    }
    if (stamp.end() != null) {
      ends.add(new Ended(file, stamp.end()));
      stampedCoveredEvents += stamp.hasChecksum() ? stamp.end().events() : 0;
    }
  }

  long events() {
    return events;
  }

  /** Whether an export's checksum covers every event. */
  boolean coversAll() {
    return coveredEvents == events;
  }

  boolean hasStamps() {
    return !starts.isEmpty();
  }

  /** The position that no export of the input goes on from, or null unless there is just one. */
  @Nullable String position() {
    Set<Integer> passed =
        starts.stream()
            .filter(start -> start.stamp.since() != start.position())
            .map(start -> start.stamp.since())
            .collect(Collectors.toSet());
    List<String> last =
        starts.stream()
            .filter(start -> !passed.contains(start.position()))
            .map(start -> start.stamp.position())
            .distinct()
            .toList();
    return last.size() == 1 ? last.getFirst() : null;
  }

  /** What the input holds, once it is known to be whole. */
  String describe() {
    String count = String.format(Locale.ROOT, "%,d events", events);
    if (starts.isEmpty()) {
      return count + ", with no export's stamp that could show them to be whole";
    }
    long latest = starts.stream().mapToLong(start -> start.stamp.millis()).max().orElseThrow();
    String doubt =
        coversAll()
            ? ""
            : String.format(
                Locale.ROOT, "; no checksum covers %,d of them", events - coveredEvents);
    return count + ", whole through the export of " + Instant.ofEpochSecond(latest / 1000) + doubt;
  }

  /**
   * Throws unless every export is whole, proven so by a checksum, and follows on another.
   *
   * @param outcome a sentence on what is saved, or empty
   */
  void requireWhole(@Nullable String since, String outcome) {
    String saved = outcome.isEmpty() ? ". " : ". " + outcome + ". ";
    String flaw = flaw();
    if (flaw == null && uncoveredEvents > 0) {
      flaw =
          String.format(
              Locale.ROOT,
              "no checksum covers %,d exported events, as in an export of a release before 0.3.0,"
                  + " so a changed line would go unnoticed",
              uncoveredEvents);
    }
    if (flaw != null) {
      throw Failure.failed(flaw + saved + "To import it all the same, add --partial");
    }
    String gap = gap(since);
    if (gap != null) {
      throw Failure.failed(
          gap + saved + "Name every piece, or the last that the cluster has with --since");
    }
  }

  /** Why some export is not whole, or null. */
  @Nullable String flaw() {
    if (!emptyFiles.isEmpty()) {
      return emptyFiles.getFirst() + " holds no events, as when an export fails at its start";
    }
    List<Ended> unmatched = new ArrayList<>(ends);
    for (Started start : starts) {
      Ended end =
          unmatched.stream()
              .filter(each -> each.stamp.position() == start.position())
              .findFirst()
              .orElse(null);
      if (!unmatched.remove(end)) {
        return "the export in " + start.file + " is cut short: its last line is missing";
      }
    }
    if (!unmatched.isEmpty()) {
      return "the export in " + unmatched.getFirst().file + " lacks its first line";
    }
    long expected = ends.stream().mapToLong(end -> end.stamp.events()).sum();
    if (exportedEvents < expected) {
      return String.format(
          Locale.ROOT,
          "the input has only %,d of the %,d exported events",
          exportedEvents,
          expected);
    }
    if (ends.isEmpty() && coveredEvents > 0) {
      return "the input is part of an export, without its first and last lines";
    }
    return coveredEvents == stampedCoveredEvents
            && checksum == ends.stream().mapToLong(end -> end.stamp.checksum()).sum()
        ? null
        : "the input does not match its exports' checksums: lines were changed, repeated or replaced";
  }

  /** Names an export that goes on from one which is neither here nor at {@code since}, or null. */
  @Nullable String gap(@Nullable String since) {
    Set<Integer> reached = new HashSet<>(Set.of(ExportStamp.FROM_THE_START));
    if (since != null) {
      reached.add(ExportStamp.fingerprint(since));
    }
    List<Started> waiting = notFollowing(reached);
    return waiting.isEmpty()
        ? null
        : "a piece is missing: the export in "
            + waiting.getFirst().file
            + " goes on from one that is not in the input";
  }

  /** The exports to which no chain of the input's exports leads from one of the positions. */
  private List<Started> notFollowing(Set<Integer> positions) {
    Set<Integer> reached = new HashSet<>(positions);
    List<Started> waiting = new ArrayList<>(starts);
    for (int before = -1; waiting.size() != before; ) {
      before = waiting.size();
      for (Started start : List.copyOf(waiting)) {
        if (reached.contains(start.stamp.since())) {
          reached.add(start.position());
          waiting.remove(start);
        }
      }
    }
    return waiting;
  }

  /** Names an export that repeats another, or that starts before {@code since}, or null. */
  @Nullable String overlap(@Nullable String since) {
    if (since != null) {
      for (Started start : notFollowing(Set.of(ExportStamp.fingerprint(since)))) {
        if (!start.isEmpty) {
          return "lines may be repeated: an export in %s starts before the position of --since"
              .formatted(start.file);
        }
      }
    }
    Map<Integer, Integer> skipped = new HashMap<>();
    starts.stream()
        .filter(start -> start.isEmpty && start.stamp.since() != start.position())
        .forEach(start -> skipped.put(start.position(), start.stamp.since()));
    Map<Integer, Started> byOrigin = new HashMap<>();
    for (Started start : starts) {
      int origin = start.stamp.since();
      // The same events follow an empty export as follow the one before it.
      for (int step = 0; step < skipped.size(); step++) {
        origin = skipped.getOrDefault(origin, origin);
      }
      Started other = start.isEmpty ? null : byOrigin.put(origin, start);
      if (other != null) {
        return "lines are repeated: an export in %s starts at the same place as one in %s"
            .formatted(start.file, other.file);
      }
    }
    return null;
  }

  private void noteContent() {
    if (!emptyFiles.isEmpty()) {
      emptyFiles.remove(file);
    }
  }
}
