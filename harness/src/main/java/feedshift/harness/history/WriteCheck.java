package feedshift.harness.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Enters the writes into the ledger, and checks what their answers say about identities. */
final class WriteCheck {
  private final Ledger ledger;
  private final List<Fault> faults;
  private final Scoreboard score;

  WriteCheck(Ledger ledger, List<Fault> faults, Scoreboard score) {
    this.ledger = ledger;
    this.faults = faults;
    this.score = score;
  }

  /** Takes the writes in the order of their starts. */
  void enter(Exchange write) {
    List<Event> events = Event.parseLines(write.call().body());
    if (!events.stream().allMatch(Event::isValid)) {
      return;
    }
    Set<Integer> conflicts = conflicts(write);
    int dc = write.dc();
    for (int i = 0; i < events.size(); i++) {
      Fate fate = ledger.fate(events.get(i));
      fate.attempts.add(write);
      if (conflicts.contains(i) || isBarred(fate, write)) {
        continue;
      }
      fate.offered[dc] = Math.min(fate.offered[dc], write.start());
      if (isAcknowledgement(write)) {
        fate.acknowledged[dc] = Math.min(fate.acknowledged[dc], write.end());
      }
    }
  }

  /** The events that a write's answer says are saved. */
  List<Fate> savedBy(Exchange write) {
    if (!isAcknowledgement(write)) {
      return List.of();
    }
    List<Event> events = Event.parseLines(write.call().body());
    Set<Integer> conflicts = conflicts(write);
    return IntStream.range(0, events.size())
        .filter(i -> !conflicts.contains(i))
        .mapToObj(i -> ledger.fate(events.get(i)))
        .toList();
  }

  /** Only after every write is entered. */
  void check(Exchange write) {
    Reply reply = write.reply();
    List<Event> events = Event.parseLines(write.call().body());
    boolean valid = events.stream().allMatch(Event::isValid);
    if (valid ? !isAcknowledgement(write) : reply.status() != 400) {
      score.broken(
          Promise.WELL_FORMED,
          write,
          (valid ? "a valid" : "an invalid") + " write got " + reply.summary());
    } else if (valid) {
      checkConflicts(write, events);
      if (reply.status() == 200) {
        checkDuplicates(write, events);
      }
    }
  }

  private void checkConflicts(Exchange write, List<Event> events) {
    Set<Integer> conflicts = conflicts(write);
    score.checked(Promise.ONE_IDENTITY);
    for (int i = 0; i < events.size(); i++) {
      Fate fate = ledger.fate(events.get(i));
      if (conflicts.contains(i)) {
        if (ledger.versions(fate.event.identity()).stream()
            .noneMatch(other -> other != fate && other.firstOffered() <= write.end())) {
          score.broken(
              Promise.ONE_IDENTITY, write, "409, but no other content was sent for " + fate);
        }
      } else if (fate.firstOffered() > write.end()) {
        score.broken(
            Promise.ONE_IDENTITY,
            write,
            "accepted other content for a saved identity: "
                + ledger.versions(fate.event.identity()));
      }
    }
  }

  private void checkDuplicates(Exchange write, List<Event> events) {
    int fewest = 0;
    int most = 0;
    Set<Event> seen = new HashSet<>();
    for (Event event : events) {
      Fate fate = ledger.fate(event);
      int dc = write.dc();
      boolean certain =
          !seen.add(event) || Math.min(fate.acknowledged[dc], fate.visible(dc)) < write.start();
      fewest += certain ? 1 : 0;
      most +=
          certain
                  || fate.attempts.stream()
                          .filter(attempt -> attempt.start() <= write.end())
                          .distinct()
                          .count()
                      > 1
              ? 1
              : 0;
    }
    JsonNode counts = write.reply().json();
    int duplicates = counts.required("duplicates").intValue();
    score.checked(Promise.EXACTLY_ONCE);
    if (counts.required("saved").intValue() + duplicates != events.size()
        || duplicates < fewest
        || duplicates > most) {
      score.broken(
          Promise.EXACTLY_ONCE,
          write,
          "%s for %d events, of which %d to %d are repeats: %s"
              .formatted(
                  counts, events.size(), fewest, most, events.stream().map(ledger::fate).toList()));
    }
  }

  /**
   * Whether the data center had already acknowledged other content, and still knew that, so that it
   * cannot save this.
   */
  private boolean isBarred(Fate fate, Exchange write) {
    long knownUntil = Losses.knownUntil(write, faults);
    return fate.firstOffered() == Fate.NEVER
        && ledger.versions(fate.event.identity()).stream()
            .anyMatch(other -> other.acknowledged[write.dc()] < knownUntil);
  }

  private static boolean isAcknowledgement(Exchange write) {
    return write.reply().status() == 200 || !conflicts(write).isEmpty();
  }

  /** Empty for a 409 that lists none, which is then reported as malformed. */
  private static Set<Integer> conflicts(Exchange write) {
    if (write.reply().status() != 409) {
      return Set.of();
    }
    try {
      return write
          .reply()
          .json()
          .path("conflicts")
          .valueStream()
          .map(JsonNode::intValue)
          .collect(Collectors.toSet());
    } catch (JacksonException _) {
      return Set.of();
    }
  }
}
