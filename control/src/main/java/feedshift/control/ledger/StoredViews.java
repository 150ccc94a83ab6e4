package feedshift.control.ledger;

import feedshift.core.api.ViewApi;
import feedshift.core.api.ViewApi.State;
import feedshift.core.api.ViewApi.States;
import feedshift.core.config.View;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link States} of the views as the control log and its checkpoint store them. These fields
 * cannot change, so the keys are in a list of their own at the end of the record.
 */
public record StoredViews(List<Entry> enabled) {
  /** A {@link State} without its key. */
  public record Entry(View view, ViewApi.Phase phase, long firstCut) {}

  static @Nullable StoredViews of(@Nullable States states) {
    return states == null
        ? null
        : new StoredViews(
            states.enabled().stream()
                .map(state -> new Entry(state.view(), state.phase(), state.firstCut()))
                .toList());
  }

  /** One key for each entry, or null if none has any. */
  static @Nullable List<Long> keysOf(@Nullable States states) {
    return states == null || states.enabled().stream().allMatch(state -> state.key() == 0)
        ? null
        : states.enabled().stream().map(State::key).toList();
  }

  static @Nullable States restore(@Nullable StoredViews stored, @Nullable List<Long> keys) {
    return stored == null
        ? null
        : new States(
            IntStream.range(0, stored.enabled.size())
                .mapToObj(place -> {
                  Entry entry = stored.enabled.get(place);
                  long key = keys == null ? 0 : keys.get(place);
                  return new State(entry.view, entry.phase, entry.firstCut, key);
                })
                .toList());
  }
}
