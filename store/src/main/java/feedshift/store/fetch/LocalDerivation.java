package feedshift.store.fetch;

import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.config.Sharding;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.RangeEvents;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the log for a replay's events, and derives their changes on this node's workers. That takes
 * most of a move's work off the machines that acknowledge writes. It suits a query for all shards,
 * whose changes are as large as the events. See journal/relays-derive.md.
 */
record LocalDerivation(Host host, Loop loop, Sharding sharding, ChangeSource log)
    implements ChangeSource {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDerivation.class);

  @Override
  public void fetch(
      ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<Changes> onChanges,
      Runnable onGivenUp) {
    Consumer<RuntimeException> leaveToLog =
        failure -> {
          LOG.warn("the log will derive a chunk that this node could not: {}", failure.toString());
          log.fetch(query, isWanted, onChanges, onGivenUp);
        };
    log.fetch(
        query.takingEvents(),
        isWanted,
        answer -> {
          if (answer.events().isEmpty()) {
            onChanges.accept(answer);
          } else {
            loop.offload(host.workers(), () -> derive(query, answer), onChanges, leaveToLog);
          }
        },
        onGivenUp);
  }

  private Changes derive(ChangesQuery query, Changes answer) {
    ChangeSet all =
        RangeEvents.unpack(answer.events(), sharding, query.from(), answer.reached())
            .finish(host.heapBytes() / 128);
    Changes derived =
        new Changes(
                answer.reached(),
                all.headers(),
                Arrays.stream(query.shards()).mapToObj(shard -> all.shards()[shard]).toList(),
                answer.nextStops(),
                answer.replica(),
                answer.pace(),
                answer.ends())
            .withChecksums();
    // This check comes last, so that it covers the events' whole stay in this node's memory.
    if (answer.isDamaged()) {
      throw new DamagedData("the events have changed in this node's memory");
    }
    return derived;
  }
}
