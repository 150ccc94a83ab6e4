package feedshift.harness.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The model of who likes one post, or follows one user, or is followed, muted or blocked by one.
 *
 * @param byUser each user's events on the subject, highest first
 */
record SwitchClaims(String subject, Map<Long, List<Fate>> byUser) {
  private static boolean isOn(Event event) {
    return event.type().isOn();
  }

  /** The same switches, but each is off once its user has closed their account. */
  SwitchClaims ofOpenAccounts(Ledger ledger) {
    Map<Long, List<Fate>> open = new TreeMap<>(byUser);
    open.replaceAll((user, events) -> Claims.join(ledger.closes(user), events));
    return new SwitchClaims(subject, open);
  }

  Claim has(long user, boolean isOn) {
    List<Fate> events = byUser.getOrDefault(user, List.of());
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "gives %s for user %d among the %s".formatted(isOn, user, subject),
        events,
        state -> state.maybeFirstIs(events, event -> isOn(event) == isOn, !isOn));
  }

  Claim count(long count) {
    return new Claim(
        Promise.RIGHT_ENTRIES,
        () -> "counts %d %s".formatted(count, subject),
        byUser.values().stream().flatMap(List::stream).toList(),
        state -> {
          int fewest = 0;
          int most = 0;
          for (List<Fate> events : byUser.values()) {
            fewest += state.maybeFirstIs(events, event -> !isOn(event), true) ? 0 : 1;
            most += state.maybeFirstIs(events, SwitchClaims::isOn, false) ? 1 : 0;
          }
          return fewest <= count && count <= most;
        });
  }

  /** Takes a page's items, each as a place whose id is the user. They lie below {@code top}. */
  List<Claim> list(List<Place> items, Place top, boolean hasNext, LongFunction<Screen> screens) {
    List<Claim> claims = new ArrayList<>();
    for (Place item : items) {
      List<Fate> events = byUser.getOrDefault(item.id(), List.of());
      Screen screen = screens.apply(item.id());
      claims.add(
          new Claim(
              Promise.RIGHT_ENTRIES,
              () -> "lists user %d at %d".formatted(item.id(), item.time()),
              Claims.join(events, screen.events()),
              state ->
                  screen.mayPass(state)
                      && state.maybeFirstIs(
                          events, event -> isOn(event) && event.time() == item.time(), false)));
    }
    Place last = items.isEmpty() ? top : items.getLast();
    Predicate<Place> isCovered = place -> top.isAbove(place) && (!hasNext || place.isAbove(last));
    byUser.forEach((user, events) -> {
      if (items.stream().noneMatch(item -> item.id() == user)) {
        Screen screen = screens.apply(user);
        claims.add(
            new Claim(
                Promise.RIGHT_ENTRIES,
                () -> "leaves out user " + user,
                Claims.join(events, screen.events()),
                state ->
                    screen.mayOmit(state)
                        || state.maybeFirstIs(
                            events,
                            event -> !isOn(event) || !isCovered.test(placeOf(user, event.time())),
                            true)));
      }
    });
    if (hasNext) {
      claims.add(
          new Claim(
              Promise.FULL_PAGES,
              () -> "has a next cursor at the list's end",
              List.of(),
              state -> maybeAnyBelow(last, screens, state)));
    }
    return claims;
  }

  private boolean maybeAnyBelow(Place last, LongFunction<Screen> screens, Presence.Known state) {
    return byUser.entrySet().stream()
        .anyMatch(user ->
            screens.apply(user.getKey()).mayPass(state)
                && state.maybeFirstIs(
                    user.getValue(),
                    event -> isOn(event) && last.isAbove(placeOf(user.getKey(), event.time())),
                    false));
  }

  static Place placeOf(long user, long time) {
    return new Place(time, user, 0);
  }
}
