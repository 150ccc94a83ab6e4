package feedshift.harness.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Looks for one state that gives all of an answer's claims. It settles an open event only when the
 * other choice would break a claim, so a contradiction is a proof, though it may miss some.
 */
final class Solver implements Presence.Known {
  private final Presence.Known bounds;
  private final BiPredicate<Fate, Fate> precedes;
  private final Set<Fate> open = new LinkedHashSet<>();
  private final Map<Fate, Presence> settled = new LinkedHashMap<>();
  private final Map<Fate, Claim> reasons = new HashMap<>();

  /** {@code precedes} says that a state with its second event also has its first. */
  Solver(Presence.Known bounds, BiPredicate<Fate, Fate> precedes) {
    this.bounds = bounds;
    this.precedes = precedes;
  }

  /** Describes the contradiction, if it finds one. */
  Optional<String> solve(List<Claim> claims) {
    List<Claim> undecided = new ArrayList<>();
    for (Claim claim : claims) {
      List<Fate> events =
          claim.events().stream().filter(fate -> bounds.of(fate) == Presence.OPEN).toList();
      open.addAll(events);
      if (!events.isEmpty()) {
        undecided.add(claim);
      } else if (!claim.canHold().test(this)) {
        return Optional.of(explain(claim));
      }
    }
    for (int before = -1; before != settled.size(); ) {
      before = settled.size();
      for (Claim claim : undecided) {
        for (Fate fate : claim.events()) {
          if (open.contains(fate)) {
            probe(claim, fate);
          }
        }
        if (!claim.canHold().test(this)) {
          return Optional.of(explain(claim));
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public Presence of(Fate fate) {
    Presence presence = settled.get(fate);
    return presence != null ? presence : open.contains(fate) ? Presence.OPEN : bounds.of(fate);
  }

  /** The events that the bounds left open and the answer settles. */
  Map<Fate, Presence> settled() {
    return settled;
  }

  private void probe(Claim claim, Fate fate) {
    if (!claim.canHold().test(supposing(fate, Presence.OUT))) {
      settle(fate, Presence.IN, claim);
    } else if (!claim.canHold().test(supposing(fate, Presence.IN))) {
      settle(fate, Presence.OUT, claim);
    }
  }

  private Presence.Known supposing(Fate supposed, Presence presence) {
    return fate -> {
      Presence known = of(fate);
      return known == Presence.OPEN && follows(fate, supposed, presence) ? presence : known;
    };
  }

  private void settle(Fate cause, Presence presence, Claim reason) {
    for (Fate fate : open.stream().filter(other -> follows(other, cause, presence)).toList()) {
      open.remove(fate);
      settled.put(fate, presence);
      reasons.put(fate, reason);
    }
  }

  /** Whether an event has to go the same way as {@code cause}. */
  private boolean follows(Fate fate, Fate cause, Presence presence) {
    return fate == cause
        || (presence == Presence.IN ? precedes.test(fate, cause) : precedes.test(cause, fate));
  }

  /** The claim, and the last few events that it depends on. */
  String explain(Claim claim) {
    StringBuilder text = new StringBuilder(claim.text().get());
    claim.events().stream()
        .filter(fate ->
            bounds.of(fate) != Presence.OUT
                && (claim.about() != Promise.EXACTLY_ONCE || of(fate) != Presence.OPEN))
        .sorted(Comparator.comparingLong(Fate::firstOffered).reversed())
        .limit(4)
        .forEach(fate -> {
          Claim reason = reasons.get(fate);
          text.append("; ")
              .append(of(fate))
              .append(' ')
              .append(fate)
              .append(
                  reason == null || reason.equals(claim) ? "" : " since it " + reason.text().get());
        });
    return text.toString();
  }
}
