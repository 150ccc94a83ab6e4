package feedshift.harness.history;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One thing that an answer says about its state.
 *
 * @param about the promise that is broken if no state at all could give it
 * @param events those it depends on
 * @param canHold false only if no way to settle the open events makes it true
 */
record Claim(
    Promise about, Supplier<String> text, List<Fate> events, Predicate<Presence.Known> canHold) {}
