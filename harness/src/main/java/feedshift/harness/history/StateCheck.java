package feedshift.harness.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that some allowed set of events gives each answer, and learns from each answer what later
 * ones have to include. It takes reads in the order of their ends.
 */
final class StateCheck {
  private final Ledger ledger;
  private final CatchUps catchUps;
  private final Scoreboard score;
  private final Floors floors = new Floors();
  private final Map<Long, Set<Fate>> sessions = new HashMap<>();
  private final ArrayDeque<Fate> unsent;

  /** For each data center, the events sent so far that it is not yet known to show. */
  private final List<List<Fate>> spreading = List.of(new ArrayList<>(), new ArrayList<>());

  StateCheck(Ledger ledger, CatchUps catchUps, Scoreboard score) {
    this.ledger = ledger;
    this.catchUps = catchUps;
    this.score = score;
    unsent = new ArrayDeque<>(ledger.possible());
  }

  /** What an exchange's session has written or seen. Outside a session, a set to throw away. */
  Set<Fate> sessionOf(Exchange exchange) {
    Long user = exchange.call().session();
    return user == null ? new HashSet<>() : sessions.computeIfAbsent(user, _ -> new HashSet<>());
  }

  void check(Read read, Span span) {
    tally(read);
    Bounds bounds = bounds(read, Bounds.UNTIMED);
    List<Claim> claims = Claims.of(ledger, read, span, bounds);
    Solver solver = ordered(bounds);
    Optional<String> contradiction = solver.solve(claims);
    boolean rising = checkCounters(read);
    if (contradiction.isPresent()) {
      blame(read, span, contradiction.get());
    } else if (rising) {
      checkFreshness(bounds, span);
      learn(read, claims, solver);
    }
  }

  private Bounds bounds(Read read, List<Promise> promises) {
    return new Bounds(
        read, sessionOf(read.exchange), catchUps.claimedComplete(read.exchange), promises);
  }

  /** Nothing is learnt from deadlines, or one late event would make later answers look wrong. */
  private void checkFreshness(Bounds untimed, Span span) {
    contradiction(untimed.and(Promise.FRESH_ABROAD), span)
        .ifPresent(stale -> {
          Optional<String> atHome = contradiction(untimed.and(Promise.FRESH_AT_HOME), span);
          score.broken(
              atHome.isPresent() ? Promise.FRESH_AT_HOME : Promise.FRESH_ABROAD,
              untimed.read().exchange,
              atHome.orElse(stale));
        });
  }

  private Optional<String> contradiction(Bounds bounds, Span span) {
    return ordered(bounds).solve(Claims.of(ledger, bounds.read(), span, bounds));
  }

  private static Solver ordered(Bounds bounds) {
    return new Solver(
        bounds, (first, second) -> first.precedes(second, bounds.read().exchange.dc()));
  }

  private void tally(Read read) {
    Call call = read.exchange.call();
    for (Promise promise :
        List.of(
            Promise.NEVER_BACKWARD,
            Promise.ONE_SNAPSHOT,
            Promise.NEVER_REORDERED,
            Promise.FRESH_AT_HOME,
            Promise.FRESH_ABROAD)) {
      score.checked(promise);
    }
    tallyIf(call.isFinal(), Promise.NEVER_LOST);
    tallyIf(!read.counters.isEmpty(), Promise.EXACTLY_ONCE);
    tallyIf(read.isPage || read.post != null || read.fact != null, Promise.RIGHT_ENTRIES);
    tallyIf(read.viewer >= 0, Promise.OWN_WRITES);
    tallyIf(call.session() != null, Promise.SESSION);
  }

  private void tallyIf(boolean applies, Promise promise) {
    if (applies) {
      score.checked(promise);
    }
  }

  /** Compares values directly, which works even when it is unknown which events they count. */
  private boolean checkCounters(Read read) {
    for (Map.Entry<CounterKey, Set<Long>> counter : read.counters.entrySet()) {
      CounterKey key = counter.getKey();
      long value = counter.getValue().iterator().next();
      if (counter.getValue().size() > 1) {
        score.broken(
            Promise.ONE_SNAPSHOT, read.exchange, key + " has the values " + counter.getValue());
      } else if (value < floors.inDataCenter(read, key)) {
        score.broken(
            Promise.NEVER_BACKWARD,
            read.exchange,
            key + " fell from " + floors.inDataCenter(read, key) + " to " + value);
      } else if (value < floors.inSession(read, key)) {
        score.broken(
            Promise.SESSION,
            read.exchange,
            key + " fell from " + floors.inSession(read, key) + " to " + value);
      } else {
        continue;
      }
      return false;
    }
    return true;
  }

  /** Adds one promise at a time, to find the first that the answer cannot keep. */
  private void blame(Read read, Span span, String contradiction) {
    Exchange exchange = read.exchange;
    for (int count = 0; count <= Bounds.UNTIMED.size(); count++) {
      Bounds bounds = bounds(read, Bounds.UNTIMED.subList(0, count));
      Solver solver = new Solver(bounds, (_, _) -> false);
      for (Claim claim : Claims.of(ledger, read, span, bounds)) {
        if (!claim.canHold().test(bounds)) {
          boolean ownFault = count == 0 || claim.about() == Promise.FULL_PAGES;
          Promise promise = ownFault ? claim.about() : Bounds.UNTIMED.get(count - 1);
          score.broken(promise, exchange, solver.explain(claim));
          // A lost, blinking or resurrected entry is also a wrong feed.
          if (claim.about() == Promise.RIGHT_ENTRIES
              && (promise == Promise.NEVER_LOST || promise == Promise.NEVER_BACKWARD)) {
            score.broken(Promise.RIGHT_ENTRIES, exchange, solver.explain(claim));
          }
          return;
        }
      }
    }
    Bounds bounds = bounds(read, Bounds.UNTIMED);
    Optional<String> torn =
        new Solver(bounds, (_, _) -> false).solve(Claims.of(ledger, read, span, bounds));
    score.broken(
        torn.isPresent() ? Promise.ONE_SNAPSHOT : Promise.NEVER_REORDERED,
        exchange,
        torn.orElse(contradiction));
  }

  private void learn(Read read, List<Claim> claims, Solver state) {
    int dc = read.exchange.dc();
    Set<Fate> included = new LinkedHashSet<>();
    state
        .settled()
        .forEach((fate, presence) -> {
          if (presence == Presence.IN) {
            included.add(fate);
          } else {
            fate.hidden[dc] = Math.max(fate.hidden[dc], read.exchange.start());
          }
        });
    for (Claim claim : claims) {
      for (Fate fate : claim.events()) {
        if (fate.shown[dc] == Fate.NEVER
            && state.of(fate) == Presence.IN
            && !claim.canHold().test(other -> other == fate ? Presence.OUT : state.of(other))) {
          included.add(fate);
        }
      }
    }
    read.counters.forEach((key, values) ->
        floors.raise(read, key, values.iterator().next(), ownShare(read, key, state)));
    sessionOf(read.exchange).addAll(included);
    advanceTo(read.exchange.end(), dc);
    included.forEach(fate -> noteShown(read, fate));
  }

  /** How many of a counter's events the viewer may be seeing before everyone else. */
  private long ownShare(Read read, CounterKey key, Solver state) {
    int dc = read.exchange.dc();
    return read.viewer < 0
        ? 0
        : ledger.countedIn(key).stream()
            .filter(fate ->
                fate.event.actor() == read.viewer
                    && fate.visible(dc) >= read.exchange.start()
                    && state.maybeIn(fate))
            .count();
  }

  private void noteShown(Read read, Fate fate) {
    int dc = read.exchange.dc();
    long end = read.exchange.end();
    if (fate.event.actor() == read.viewer) {
      fate.shownToActor[dc] = Math.min(fate.shownToActor[dc], end);
    } else {
      noteShownToAll(fate, dc, end);
    }
  }

  /** Every read in that data center must include the event from then on. */
  void noteShownToAll(Fate fate, int dc, long end) {
    if (fate.shown[dc] == Fate.NEVER) {
      fate.shown[dc] = end;
      for (Fate earlier : spreading.get(dc)) {
        if (earlier.precedes(fate, dc)) {
          earlier.implied[dc] = Math.min(earlier.implied[dc], end);
        }
      }
    }
  }

  void advanceTo(long now, int dc) {
    while (!unsent.isEmpty() && unsent.getFirst().firstOffered() <= now) {
      Fate fate = unsent.removeFirst();
      spreading.forEach(list -> list.add(fate));
    }
    spreading.get(dc).removeIf(fate -> fate.visible(dc) <= now);
  }
}
