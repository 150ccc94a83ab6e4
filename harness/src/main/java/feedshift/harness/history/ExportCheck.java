package feedshift.harness.history;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds each export, together with those that it goes on from, against the writes. */
final class ExportCheck {
  static final String POSITION_HEADER = "feedshift-position";
  static final String SINCE = "since=";
  static final String LOCAL = "scope=local";

  private final Scoreboard score;
  private final List<Fate> fates;
  private final Map<Event, Integer> numbers = new HashMap<>();
  private final Set<Long> actors = new HashSet<>();

  /** The numbers of the events that were exported up to each position. */
  private final Map<String, BitSet> exported = new HashMap<>(Map.of("", new BitSet()));

  ExportCheck(Ledger ledger, Scoreboard score) {
    this.score = score;
    fates = ledger.possible();
    for (Fate fate : fates) {
      numbers.put(fate.event, numbers.size());
      actors.add(fate.event.actor());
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
    for (Event event : Event.parseLines(export.reply().body().strip())) {
      // A scripted test may have actors of its own, whose writes are not in the history.
      if (actors.contains(event.actor())) {
        add(export, event, held);
      }
    }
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

  private static long dueSince(Fate fate, Exchange export) {
    int dc = export.dc();
    long here = Math.min(fate.acknowledged[dc], fate.visible(dc));
    return export.call().path().contains(LOCAL) ? here : Math.min(here, fate.acknowledged[1 - dc]);
  }
}
