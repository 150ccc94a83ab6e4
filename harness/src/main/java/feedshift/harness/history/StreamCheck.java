package feedshift.harness.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Holds each chain of calls for the stream against the writes. */
final class StreamCheck {
  static final String START = "start";

  private record ActorAtHome(long actor, int home) {}

  /** What one chain has given so far. */
  private static final class Chain {
    final Map<Event, Integer> given = new HashMap<>();

    /** When the last-sent of an actor's given events was first sent. */
    final Map<ActorAtHome, Long> newest = new HashMap<>();

    String position = START;
  }

  private final StateCheck states;
  private final Scoreboard score;
  private final Set<Long> actors = new HashSet<>();

  /** Events go by what erasure leaves of them, which rivals may have in common. */
  private final Map<Event, List<Fate>> alike = new LinkedHashMap<>();

  private final Map<Long, Chain> chains = new HashMap<>();

  StreamCheck(Ledger ledger, StateCheck states, Scoreboard score) {
    this.states = states;
    this.score = score;
    for (Fate fate : ledger.possible()) {
      actors.add(fate.event.actor());
      alike.computeIfAbsent(ExportCheck.withoutText(fate.event), _ -> new ArrayList<>()).add(fate);
    }
  }

  /** Takes the answered calls in the order of their ends. */
  void check(Exchange call) {
    if (call.reply().status() != 200) {
      throw new IllegalArgumentException("a call for the stream was refused");
    }
    Chain chain = chains.computeIfAbsent(linkOf(call).id(), _ -> new Chain());
    if (!parameter(call, "after").equals(chain.position)) {
      return; // the answer that gave the position was lost with its data center
    }
    score.checked(Promise.WHOLE_EXPORTS);
    states.advanceTo(call.end(), call.dc());
    JsonNode answer = call.reply().json();
    chain.position = answer.required("position").asString();
    if (answer.required("events").size() > Integer.parseInt(parameter(call, "limit"))) {
      broken(call, "has more events than its limit");
    }
    for (JsonNode line : answer.required("events")) {
      Event event = Event.parseLines(line.toString()).getFirst();
      // A scripted test may have actors of its own, whose writes are not in the history.
      if (actors.contains(event.actor())) {
        add(call, chain, event, line.has("erased"));
      }
    }
    if (!answer.required("more").asBoolean()) {
      checkNoneIsMissing(call, chain);
    }
  }

  private void add(Exchange call, Chain chain, Event event, boolean isErased) {
    Event key = ExportCheck.withoutText(event);
    List<Fate> fates = alike.getOrDefault(key, List.of());
    boolean wasSent =
        fates.stream()
            .anyMatch(fate ->
                (isErased || fate.event.equals(event)) && fate.firstOffered() <= call.end());
    int most =
        fates.stream()
            .mapToInt(fate -> fate.onlyHome() < 0 && linkOf(call).hasCrossed() ? 2 : 1)
            .sum();
    if (!wasSent) {
      broken(call, "has an event that was not saved: " + event);
    } else if (!isAskedFor(call, event)) {
      broken(call, "has an event of another type: " + event);
    } else if (chain.given.merge(key, 1, Integer::sum) > most) {
      broken(call, "repeats " + fates.getFirst());
    } else if (fates.size() == 1 && fates.getFirst().onlyHome() >= 0) {
      checkOrder(call, chain, fates.getFirst());
      states.noteShownToAll(fates.getFirst(), call.dc(), call.end());
    }
  }

  private void checkOrder(Exchange call, Chain chain, Fate fate) {
    int home = fate.onlyHome();
    ActorAtHome key = new ActorAtHome(fate.event.actor(), home);
    if (chain.newest.merge(key, fate.offered[home], Math::max) > fate.acknowledged[home]) {
      broken(call, "has a later event of its actor before " + fate);
    }
  }

  private void checkNoneIsMissing(Exchange call, Chain chain) {
    alike.forEach((key, fates) -> {
      int given = chain.given.getOrDefault(key, 0);
      if (given < fates.size()
          && given < fates.stream().filter(fate -> isDue(fate, call)).count()
          && isAskedFor(call, key)) {
        broken(call, "lacks " + fates.getFirst());
      }
    });
  }

  private static boolean isDue(Fate fate, Exchange call) {
    return Math.min(fate.visible(call.dc()), fate.due[call.dc()]) < call.start();
  }

  private static boolean isAskedFor(Exchange call, Event event) {
    String types = parameter(call, "types");
    return types.isEmpty() || List.of(types.split(",", -1)).contains(event.type().word());
  }

  private static Call.Chain linkOf(Exchange call) {
    return Objects.requireNonNull(call.call().chain());
  }

  private static String parameter(Exchange call, String name) {
    String path = call.call().path() + "&";
    int start = path.indexOf(name + "=") + name.length() + 1;
    return path.substring(start, path.indexOf('&', start));
  }

  private void broken(Exchange call, String how) {
    score.broken(Promise.WHOLE_EXPORTS, call, how);
  }
}
