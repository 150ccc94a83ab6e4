package feedshift.harness.history;

import java.util.List;

/**
 * The model of the mutes, blocks or takedowns that may keep a user or a post out of one answer.
 *
 * @param switches each one's events, highest first
 */
record Screen(List<List<Fate>> switches) {
  static final Screen NONE = new Screen(List.of());

  boolean mayPass(Presence.Known state) {
    return switches.stream()
        .allMatch(events -> state.maybeFirstIs(events, event -> !event.type().isOn(), true));
  }

  boolean mayOmit(Presence.Known state) {
    return switches.stream()
        .anyMatch(events -> state.maybeFirstIs(events, event -> event.type().isOn(), false));
  }

  List<Fate> events() {
    return switches.stream().flatMap(List::stream).toList();
  }
}
