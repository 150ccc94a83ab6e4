package feedshift.harness.history;

import java.util.List;
import java.util.function.Predicate;

/** Whether the state behind an answer includes an event. */
enum Presence {
  IN,
  OUT,
  OPEN;

  /** What is known of one answer's state. */
  interface Known {
    Presence of(Fate fate);

    default boolean maybeIn(Fate fate) {
      return of(fate) != OUT;
    }

    default boolean maybeOut(Fate fate) {
      return of(fate) != IN;
    }

    default boolean maybeAnyIn(List<Fate> fates) {
      return fates.stream().anyMatch(this::maybeIn);
    }

    default boolean maybeAllOut(List<Fate> fates) {
      return fates.stream().allMatch(this::maybeOut);
    }

    /**
     * Whether the first included event of a list may be one that passes a test.
     *
     * @param ifNone the answer for a state that includes none of them
     */
    default boolean maybeFirstIs(List<Fate> fates, Predicate<Event> test, boolean ifNone) {
      for (Fate fate : fates) {
        if (maybeIn(fate) && test.test(fate.event)) {
          return true;
        }
        if (!maybeOut(fate)) {
          return false;
        }
      }
      return ifNone;
    }
  }
}
