package feedshift.log;

import feedshift.core.api.ShortTextReaders;
import feedshift.core.config.Layout;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's logs from the log nodes whose release cannot read their erased events. An empty or
 * old data folder has no label that would stop such a release. Safe on any thread.
 */
final class OutdatedLogNodes {
  private static final Logger LOG = LoggerFactory.getLogger(OutdatedLogNodes.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Layout layout;
  private final Loop loop;
  private final Replicas replicas;
  private final Set<String> logged = ConcurrentHashMap.newKeySet();

  OutdatedLogNodes(Layout layout, Loop loop, Replicas replicas) {
    this.layout = layout;
    this.loop = loop;
    this.replicas = replicas;
  }

  /** Checks a node of a release up to 0.9.2 that wants to enter a Raft group. */
  CompletableFuture<?> checkMember(int group, int node) {
    Replica replica = replicas.seatedIn(group);
    return replica == null || !replica.eraser().coversShortTexts()
        ? CompletableFuture.completedFuture(true)
        : checkReader(node);
  }

  /** Fails with {@link Refused} unless a node may copy a log. */
  CompletableFuture<?> checkReader(int node) {
    return ShortTextReaders.objectionTo(node, layout, loop, TIMEOUT)
        .thenAccept(why -> {
          if (!why.isEmpty()) {
            if (logged.add(why)) {
              LOG.warn("A log node is kept out: {}", why);
            }
            throw new Refused(Refused.Reason.NOT_READY, why);
          }
        });
  }
}
