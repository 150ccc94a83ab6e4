package feedshift.harness.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Holds each export, together with those that it goes on from, against the writes. */
final class ExportCheck {
  static final String POSITION_HEADER = "feedshift-position";
  static final String SINCE = "since=";
  static final String LOCAL = "scope=local";

  private final Scoreboard score;
  private final List<Fate> fates;
  private final Map<Event, Integer> numbers = new HashMap<>();
  private final Set<Long> actors = new HashSet<>();

  /** The events that an erased line may stand for, by what is left of them. */
  private final Map<Event, List<Event>> originals = new HashMap<>();

  /** The numbers of the events that were exported up to each position. */
  private final Map<String, BitSet> exported = new HashMap<>(Map.of("", new BitSet()));

  ExportCheck(Ledger ledger, Scoreboard score) {
    this.score = score;
    fates = ledger.possible();
    for (Fate fate : fates) {
      numbers.put(fate.event, numbers.size());
      actors.add(fate.event.actor());
      originals.computeIfAbsent(withoutText(fate.event), _ -> new ArrayList<>()).add(fate.event);
    }
  }

  /** Takes the answered exports in the order of their ends. */
  void check(Exchange export) {
    if (export.reply().status() != 200) {
      throw new IllegalArgumentException("an export was refused");
    }
    String path = export.call().path();
    BitSet before = exported.get(path.contains(SINCE) ? path.split(SINCE, -1)[1] : "");
    if (before == null) {
      return; // the export that gave the position was malformed, and is reported
    }
    score.checked(Promise.WHOLE_EXPORTS);
    BitSet held = (BitSet) before.clone();
    List<Event> erased = new ArrayList<>();
    for (String line : export.reply().body().strip().lines().toList()) {
      Event event = Event.parseLines(line).getFirst();
      // A scripted test may have actors of its own, whose writes are not in the history.
      if (actors.contains(event.actor()) && line.contains("\"erased\":\"")) {
        erased.add(event);
      } else if (actors.contains(event.actor())) {
        add(export, event, held);
      }
    }
    addErased(export, erased, held);
    for (int i = held.nextClearBit(0); i < fates.size(); i = held.nextClearBit(i + 1)) {
      if (dueSince(fates.get(i), export) < export.start()) {
        score.broken(Promise.WHOLE_EXPORTS, export, "lacks " + fates.get(i));
      }
    }
    String position = export.reply().header(POSITION_HEADER);
    if (!position.isEmpty() && !exported.computeIfAbsent(position, _ -> held).equals(held)) {
      score.broken(
          Promise.WHOLE_EXPORTS, export, "another export to its position had other events");
    }
  }

  private void add(Exchange export, Event event, BitSet held) {
    Integer number = numbers.get(event);
    if (number == null || fates.get(number).firstOffered() > export.end()) {
      score.broken(Promise.WHOLE_EXPORTS, export, "has an event that was not saved: " + event);
    } else if (held.get(number)) {
      score.broken(Promise.WHOLE_EXPORTS, export, "repeats " + fates.get(number));
    } else {
      held.set(number);
    }
  }

  /**
   * Each must come with its post's delete or its actor's close, and stand for an event that is not
   * there otherwise.
   */
  private void addErased(Exchange export, List<Event> erased, BitSet held) {
    if (erased.isEmpty()) {
      return;
    }
    var deleted =
        held.stream()
            .mapToObj(number -> fates.get(number).event)
            .filter(event -> event.type() == Event.Type.DELETE)
            .map(Event::post)
            .collect(Collectors.toSet());
    var closed =
        held.stream()
            .mapToObj(number -> fates.get(number).event)
            .filter(event -> event.type() == Event.Type.CLOSE)
            .map(Event::actor)
            .collect(Collectors.toSet());
    for (Event rest : erased) {
      if (!deleted.contains(rest.owner()) && !closed.contains(rest.actor())) {
        score.broken(
            Promise.WHOLE_EXPORTS, export, "has an erased event, but not its delete: " + rest);
      }
      // Of rivals that differ only in their texts, the one that is most surely there comes first.
      Event original =
          originals.getOrDefault(rest, List.of()).stream()
              .min(
                  Comparator.comparing((Event event) -> held.get(numberOf(event)))
                      .thenComparingLong(event -> dueSince(fates.get(numberOf(event)), export)))
              .orElse(rest);
      add(export, original, held);
    }
  }

  private int numberOf(Event event) {
    return Objects.requireNonNull(numbers.get(event));
  }

  static Event withoutText(Event it) {
    return new Event(
        it.actor(), it.id(), it.time(), it.type(), it.target(), it.postId(), it.rating(), "", "");
  }

  private static long dueSince(Fate fate, Exchange export) {
    int dc = export.dc();
    long here = Math.min(fate.acknowledged[dc], fate.visible(dc));
    return export.call().path().contains(LOCAL) ? here : Math.min(here, fate.acknowledged[1 - dc]);
  }
}
