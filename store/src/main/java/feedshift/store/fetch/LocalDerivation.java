package feedshift.store.fetch;

import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.config.Sharding;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.RangeEvents;
import feedshift.store.copies.CacheBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the log for a replay's events, and derives their changes on this node. That takes most of a
 * move's work off the nodes that acknowledge writes. Events are about as large as the changes of all
 * shards, so a query for fewer is left to the log. See journal/the-log-sends-bytes.md.
 */
final class LocalDerivation implements ChangeSource {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDerivation.class);

  private final Host host;
  private final Loop loop;
  private final Sharding sharding;
  private final ChangeSource log;
  private final Executor threads;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int running;

  LocalDerivation(Host host, Loop loop, Sharding sharding, ChangeSource log, Executor threads) {
    this.host = host;
    this.loop = loop;
    this.sharding = sharding;
    this.log = log;
    this.threads = threads;
  }

  @Override
  public void fetch(
      ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<Changes> onChanges,
      Runnable onGivenUp) {
    if (query.shards().length < sharding.count()) {
      log.fetch(query, isWanted, onChanges, onGivenUp);
      return;
    }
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
            waiting.add(() ->
                loop.offload(
                    threads,
                    () -> derive(query, answer),
                    onChanges.andThen(_ -> ended()),
                    leaveToLog.andThen(_ -> ended())));
            startWaiting();
          }
        },
        onGivenUp);
  }

  private void ended() {
    running--;
    startWaiting();
  }

  private void startWaiting() {
    while (running < CacheBudget.derivationsAtOnce(host) && !waiting.isEmpty()) {
      running++;
      waiting.remove().run();
    }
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
