package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.DcState;
import feedshift.core.api.HotSetApi;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.views.changes.Slice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a hot set through each cut that control commits. That is ahead of the visible cut, which
 * waits for the stores. Nothing waits for a hot set: one that trails just misses.
 */
final class CutFollower {
  /** What else works on the set. */
  interface Listener {
    /** The set has started afresh at a cut, or else is still empty if that is null. */
    void restarted(@Nullable Cut first);

    void applied(CutChanges changes);

    /** Called after each round of work, and several times a second while control answers. */
    void progressed();
  }

  private static final Logger LOG = LoggerFactory.getLogger(CutFollower.class);

  private static final Duration TIMEOUT = Duration.ofMillis(600);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int MOST_FETCHES = 3;
  private static final String OTHER_EVENTS =
      "it holds other events than the log, which has been put back";

  /** A cut stays readable for so long after a later one is visible, for the reads under way. */
  private static final long READ_GRACE_NANOS = Duration.ofMillis(150).toNanos();

  private static final int MOST_CUTS_HELD = 32;
  private static final int HEAP_PARTS = 8;
  private static final long LEAST_CHANGES_BYTES = 32 * 1024;

  /** To replay an event costs about as much as to copy so many bytes from another gateway. */
  private static final long COPIED_BYTES_PER_EVENT = 128;

  /** A history is replayed whole only if the budget has so many bytes for each of its events. */
  private static final long BYTES_PER_REPLAYED_EVENT = 8;

  /** The moment at which a cut was first seen to be visible. */
  private record Sighting(long cut, long nanos) {}

  private final GatewayNode node;
  private final Loop loop;
  private final Layout layout;
  private final Contents contents;
  private final HotSetMetrics metrics;
  private final Listener listener;
  private final LeaderFinder control;
  private final ChangesFetch.Source log;
  private final long mostChangesBytes;
  private final long mostEventsBehind;
  private final long mostReplayedEvents;

  /** The cuts that no fetch has begun on. */
  private final ArrayDeque<Cut> waiting = new ArrayDeque<>();

  private final ArrayDeque<ChangesFetch> fetches = new ArrayDeque<>();
  private final ArrayDeque<Sighting> sightings = new ArrayDeque<>();

  /** Null until the set has started. */
  private @Nullable LogCheck check;

  /** Control's newest cut when the set started. No store's value in it is of an earlier one. */
  private long startedAt;

  private long era;
  private boolean isAboutToReplay;

  private boolean hasReplayedInEra;

  /** The newest cut of which the set has all changes. Null until the set has started. */
  private @Nullable Cut applied;

  /** What has been taken of the first fetch. */
  private @Nullable CutChanges building;

  private boolean isInParts;
  private int usualSize;

  /** Reads are unlikely to need a cut before this one. */
  private long oldestNeeded;

  CutFollower(
      GatewayNode node,
      Loop loop,
      Contents contents,
      long budget,
      HotSetMetrics metrics,
      Listener listener) {
    this.node = node;
    this.loop = loop;
    this.contents = contents;
    this.metrics = metrics;
    this.listener = listener;
    layout = node.layout();
    control = new LeaderFinder(layout.nodes(node.dc(), Role.CONTROL));
    log = new ChangesFetch.Source(loop, layout, node.dc());
    mostChangesBytes = Math.max(LEAST_CHANGES_BYTES, node.host().heapBytes() / HEAP_PARTS);
    mostEventsBehind = budget / COPIED_BYTES_PER_EVENT;
    // A replay of an archived log could fetch years of events from a bucket.
    boolean hasArchive = layout.config().archiveOf(node.dc()) != null;
    mostReplayedEvents = hasArchive ? 0 : budget / BYTES_PER_REPLAYED_EVENT;
  }

  void poll() {
    long lineage = node.lineage();
    if (lineage == DcState.UNKNOWN_LINEAGE) {
      loop.schedule(RETRY, this::poll);
      return;
    }
    int leader = control.leader();
    Cut newest = newest();
    loop.call(
        leader,
        HotSetApi.CUTS,
        new HotSetApi.CutsQuery(newest == null ? -1 : newest.number(), lineage),
        TIMEOUT.plusMillis(layout.slackMillis()),
        answer -> {
          heard(answer);
          if (answer.soundCuts() == 0) {
            loop.schedule(RETRY, this::poll);
          } else {
            poll();
          }
          beginFetches();
          // The calls leave at the end of this task, so they do not wait for the work below.
          loop.schedule(Duration.ZERO, this::takeChunks);
        },
        refusal -> {
          control.refusedBy(leader, refusal);
          loop.schedule(RETRY, this::poll);
        });
  }

  /** Empties the set, which starts again at the next cut that control names. */
  void restart(String reason, String why) {
    if (contents.table.items() > 0) {
      LOG.warn("Emptying the hot set, because {}", why);
      metrics.emptied(reason);
    }
    forget();
  }

  /**
   * Empties the set unless a partition of the log confirms its events, and then runs {@code
   * onDone}.
   */
  void compareWithLog(int partition, Runnable onDone) {
    LogCheck compared = check;
    if (compared == null) {
      onDone.run();
      return;
    }
    compared.compare(
        partition,
        mayDiffer -> {
          if (mayDiffer && compared.equals(check)) {
            restart(
                "history", "the log, which may have been put back, does not confirm its events");
          }
          onDone.run();
        });
  }

  /** It replays once in an era, so a set that keeps failing its checks does not load the log. */
  boolean mayReplay() {
    return !hasReplayedInEra && applied != null && applied.events() <= mostReplayedEvents;
  }

  /** Starts again before the first event. That fills the set, and gives its filter all keys. */
  void replayAll() {
    LOG.info("Replaying the log into the hot set, since no other gateway has all of its keys");
    isAboutToReplay = true;
    forget();
  }

  boolean isAboutToReplay() {
    return isAboutToReplay;
  }

  long era() {
    return era;
  }

  private void forget() {
    fetches.forEach(ChangesFetch::cancel);
    fetches.clear();
    waiting.clear();
    sightings.clear();
    check = null;
    applied = null;
    building = null;
    isInParts = false;
    oldestNeeded = 0;
    contents.empty();
    listener.restarted(null);
  }

  /** Whether it is taking a long step, during which reads miss. */
  boolean isCatchingUp() {
    return !fetches.isEmpty()
        && fetches.getFirst().to.number() > fetches.getFirst().from.number() + 1;
  }

  private @Nullable Cut newest() {
    return !waiting.isEmpty()
        ? waiting.getLast()
        : fetches.isEmpty() ? applied : fetches.getLast().to;
  }

  private void heard(HotSetApi.Cuts answer) {
    List<Cut> cuts = answer.cuts();
    Cut known = newest();
    if (known != null && answer.era() != era) {
      restart("history", "the data center has begun another era");
    } else if (known != null && !cuts.isEmpty() && !follows(cuts.getFirst(), known)) {
      restart("history", "control has gone back");
    } else if (known != null && !cuts.isEmpty() && isTooFarBehind(cuts.getLast())) {
      restart("behind", "it has fallen far behind the log");
    }
    // A sibling gets its cuts from the same answers, so one that has a later cut has been emptied
    // too, and no wrong value can be copied back from it.
    if (known != null && !isSoundUpTo(cuts.isEmpty() ? known : cuts.getLast(), answer)) {
      restart("doubt", "a store's copy may have been wrong");
      hasReplayedInEra = false;
    }
    if (cuts.isEmpty() || answer.soundCuts() == 0) {
      return;
    }
    if (applied == null) {
      start(cuts.getLast(), answer.era());
    } else if (waiting.size() + cuts.size() > HotSetApi.MOST_CUTS) {
      waiting.clear();
      waiting.add(cuts.getLast());
    } else {
      waiting.addAll(cuts);
    }
  }

  private boolean isSoundUpTo(Cut newest, HotSetApi.Cuts answer) {
    return newest.number() - startedAt < answer.soundCuts();
  }

  private boolean follows(Cut later, Cut earlier) {
    return later.number() > earlier.number()
        && IntStream.range(0, layout.streams())
            .allMatch(stream -> later.positions()[stream] >= earlier.positions()[stream]);
  }

  /** While a whole replay is affordable, so is any catch-up, and that keeps the filter. */
  private boolean isTooFarBehind(Cut newest) {
    return applied != null
        && newest.events() > mostReplayedEvents
        && newest.number() - applied.number() > HotSetApi.MOST_CUTS
        && newest.events() - applied.events() > mostEventsBehind;
  }

  private void start(Cut newest, long newestEra) {
    boolean replays = isAboutToReplay && newest.events() > 0;
    isAboutToReplay = false;
    hasReplayedInEra = replays || (hasReplayedInEra && newestEra == era);
    Cut first = replays ? Cut.first(layout) : newest;
    era = newestEra;
    startedAt = newest.number();
    applied = first;
    check = new LogCheck(loop, layout, node.dc(), first);
    if (replays) {
      waiting.add(newest);
    }
    contents.startAt(first, era);
    listener.restarted(first);
  }

  private void beginFetches() {
    while (applied != null && !waiting.isEmpty() && fetches.size() < MOST_FETCHES) {
      Cut from = fetches.isEmpty() ? applied : fetches.getLast().to;
      Cut to = waiting.getFirst();
      boolean skipsCuts = to.number() > from.number() + 1;
      if (skipsCuts && !fetches.isEmpty()) {
        return;
      }
      waiting.remove();
      fetches.add(new ChangesFetch(log, from, to, skipsCuts, this::takeChunks));
    }
  }

  private void takeChunks() {
    for (beginFetches(); !fetches.isEmpty(); beginFetches()) {
      ChangesFetch first = fetches.getFirst();
      CutChanges changes =
          building != null ? building : new CutChanges(first.from, first.to, usualSize);
      building = changes;
      ChangesFetch.Chunk chunk = first.take();
      if (chunk != null) {
        add(chunk, changes);
      } else if (first.isDone()) {
        finish(changes);
      } else {
        break;
      }
    }
    foldOldCuts();
    metrics.show(contents, newest(), applied);
    listener.progressed();
  }

  private void add(ChangesFetch.Chunk chunk, CutChanges changes) {
    if (!Objects.requireNonNull(check).take(chunk)) {
      restart("history", OTHER_EVENTS);
      return;
    }
    for (byte[] slice : chunk.changes().shards()) {
      changes.add(new Slice(slice));
    }
    if (changes.bytes() > mostChangesBytes) {
      contents.foldPart(changes);
      isInParts = true;
      building = new CutChanges(changes.from, changes.to, 0);
    }
  }

  private void finish(CutChanges changes) {
    fetches.remove();
    building = null;
    applied = changes.to;
    usualSize = isInParts ? 0 : changes.size();
    if (isInParts) {
      isInParts = false;
      contents.foldLastPart(changes);
    } else {
      contents.append(changes);
      listener.applied(changes);
      while (contents.changesBytes() > mostChangesBytes
          || contents.changes().size() > MOST_CUTS_HELD) {
        contents.foldOldest();
      }
    }
  }

  private void foldOldCuts() {
    long now = node.host().nanoTime();
    long visible = node.safeCut().number();
    if (visible > (sightings.isEmpty() ? oldestNeeded : sightings.getLast().cut())) {
      sightings.add(new Sighting(visible, now));
    }
    while (!sightings.isEmpty() && now - sightings.getFirst().nanos() > READ_GRACE_NANOS) {
      oldestNeeded = sightings.remove().cut();
    }
    for (CutChanges changes : contents.changes()) {
      if (changes.to.number() <= oldestNeeded) {
        contents.foldOldest();
      }
    }
  }
}
