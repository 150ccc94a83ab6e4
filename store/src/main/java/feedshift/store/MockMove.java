package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.engine.Snapshot;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Pacer;
import feedshift.views.Digest;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small move of {@link MadeUpEvents} into copies of its own, in a folder of its own: a backfill,
 * a catching up, and live steps with pages and digests between them. Control hears nothing of it.
 */
final class MockMove implements Step.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(MockMove.class);
  private static final int SHARDS = 2;

  /** About a third of a core. A bulk load leaves no headroom, and a move may follow it at once. */
  private static final double PACE = 0.4;

  /** The events of each replayed range. The first gives sorts enough records to pace themselves. */
  private static final int[] REPLAYS = {600_000, 40_000};

  private static final int CHUNK_EVENTS = 20_000;
  private static final int LIVE_STEPS = 1500;
  private static final int MOST_LIVE_EVENTS = 200;
  private static final int STEPS_PER_DIGEST = 500;

  /** Pages rest as the throttle says, and so pace the live steps too. */
  private static final int PAGES_AT_ONCE = 4;

  private static final int KEPT_CUTS = 20;
  private static final long MEMORY_PER_SHARD = 1 << 20;
  private static final long CACHE_PER_SHARD = 32 << 20;
  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final StoreNode node;
  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final int number;
  private final Consumer<Boolean> onEnd;
  private final BitSet shards = new BitSet();
  private final Throttle throttle;
  private final Copies copies;
  private final OwnPages pages;
  private @Nullable MadeUpEvents events;
  private @Nullable Step latest;
  private Cut cut;
  private int pagesUnderWay;
  private boolean awaitsPage;
  private volatile boolean isCancelled;

  /** Calls {@code onEnd} with whether it was complete, once its files are closed. */
  MockMove(StoreNode node, String folder, int number, Consumer<Boolean> onEnd) {
    this.node = node;
    this.number = number;
    this.onEnd = onEnd;
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    shards.set(0, Math.min(SHARDS, layout.shards()));
    throttle = new Throttle(host);
    throttle.setPace(PACE, false);
    copies =
        new Copies(
            loop,
            layout,
            () ->
                new RowStorage(
                    host, layout, throttle, host.disk().folder(folder), MEMORY_PER_SHARD));
    pages = new OwnPages(node, copies, throttle);
    cut = Cut.first(layout);
  }

  Copies copies() {
    return copies;
  }

  int pagesRead() {
    return pages.answered();
  }

  void start() {
    try {
      copies.keepOnly(shards);
    } catch (UncheckedIOException e) {
      fail(e);
    }
    loop.execute(this::step);
  }

  /** Ends it within a moment. */
  void cancel() {
    isCancelled = true;
    if (latest != null) {
      latest.cancel();
    }
  }

  private void step() {
    isCancelled |= copies.all().size() < shards.cardinality();
    if (isCancelled || cut.number() == LIVE_STEPS) {
      end();
      return;
    }
    boolean isReplay = cut.number() < REPLAYS.length;
    boolean isFirst = cut.number() == 0;
    cut = after(isReplay ? REPLAYS[(int) cut.number()] : loop.random().nextInt(MOST_LIVE_EVENTS));
    Step.Manner manner =
        new Step.Manner(
            isReplay,
            this::fetch,
            host.background(),
            1,
            isFirst ? throttle : null,
            isFirst && number % 2 == 0);
    List<Copy> group = List.copyOf(copies.all());
    Spool.Limits limits =
        new Spool.Limits(NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT, new SortingRoom(NO_LIMIT, 1, 1));
    latest = new Step(node, this, group, cut, manner, new Spool(group.size(), limits, null, ""));
    latest.start();
  }

  private Cut after(int moreEvents) {
    long[] positions = cut.positions().clone();
    for (Dc home : Dc.values()) {
      positions[layout.stream(home, 0)] += moreEvents / 2;
    }
    return new Cut(cut.number() + 1, positions, cut.epochs());
  }

  private void fetch(
      LogApi.ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<LogApi.Changes> onChanges,
      Runnable onGivenUp) {
    loop.offload(
        host.background(),
        () -> {
          if (events == null) {
            events = new MadeUpEvents(layout, shards, number);
          }
          return events.next(query, CHUNK_EVENTS, pacer());
        },
        onChanges,
        failure -> {
          fail(failure);
          onGivenUp.run();
        });
  }

  private Pacer pacer() {
    return throttle.pacer(() -> isCancelled);
  }

  @Override
  public boolean isPaused(Copy copy) {
    return false;
  }

  @Override
  public void advanced(Step step, Copy copy, long[] positions, long[] @Nullable [] changedFeeds) {
    copy.positions = positions;
    if (!copy.isClosed() && !step.manner.isReplay()) {
      copy.publish(cut, changedFeeds, cut.number() - KEPT_CUTS);
    }
  }

  @Override
  public void failed(Copy copy, RuntimeException failure) {
    fail(failure);
  }

  private void fail(RuntimeException failure) {
    if (!isCancelled && !(failure instanceof CancellationException)) {
      LOG.warn("a rehearsal of the move ends early: {}", failure.toString());
    }
    cancel();
  }

  @Override
  public void ended(Step step) {
    if (isCancelled) {
      end();
    } else if (step.manner.isReplay()) {
      for (Copy copy : copies.all()) {
        // Some moves have too little cache, and so read files too.
        copy.store.cache(copy.reader.tables().cache(CACHE_PER_SHARD / number));
      }
      step();
    } else if (cut.number() % STEPS_PER_DIGEST == 0) {
      digest(step.copies.getFirst());
    } else {
      readAndStep();
    }
  }

  private void readAndStep() {
    awaitsPage = pagesUnderWay == PAGES_AT_ONCE;
    if (!awaitsPage) {
      pagesUnderWay++;
      pages.read(Objects.requireNonNull(events).anyPost(), this::pageEnded);
      step();
    }
  }

  private void pageEnded() {
    pagesUnderWay--;
    if (awaitsPage) {
      readAndStep();
    }
  }

  private void digest(Copy copy) {
    loop.offload(
        host.background(),
        () -> {
          try (Snapshot pinned = copy.store.pin(copy.store.version())) {
            return pinned == null ? pinned : Digest.of(copy.reader, pinned, pacer());
          }
        },
        _ -> step(),
        failure -> {
          fail(failure);
          end();
        });
  }

  private void end() {
    try {
      copies.keepOnly(new BitSet());
    } catch (UncheckedIOException e) {
      fail(e);
    }
    onEnd.accept(!isCancelled);
  }
}
