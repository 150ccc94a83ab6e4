package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.HistoryApi;
import feedshift.core.api.HotSetApi;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.core.api.StoreApi.Gathered;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.Values;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway's hot set, as its reads see it. It is kept on a loop of its own. Thread-safe. */
public final class HotSet {
  /** The least budget. */
  public static final long LEAST_BYTES = 4096;

  /** Gathers keys at a cut, and gives the answers to {@link #offer}. */
  @FunctionalInterface
  public interface Stores {
    /** {@code onEnd} runs later on the set's loop, whether or not the stores have answered. */
    void gather(Values keys, Cut cut, Runnable onEnd);
  }

  /** The part of the heap for answers that wait for the set's loop. Further ones are dropped. */
  private static final int HEAP_PARTS = 64;

  private static final int BYTES_PER_ANSWER = 2048;

  private final GatewayNode node;
  private final long budget;
  private final Loop loop;
  private final HotSetMetrics metrics;
  private final AtomicLong offeredBytes = new AtomicLong();

  /** Null until the set has its memory. */
  private volatile @Nullable Keeper keeper;

  public HotSet(GatewayNode node, long budget) {
    this.node = node;
    this.budget = budget;
    loop = node.host().newLoop("hot-set");
    metrics = new HotSetMetrics(node.host().metrics(), budget);
  }

  /** Takes what makes the set's way to the stores, on its loop. */
  public void start(Function<Loop, Stores> stores) {
    loop.execute(() -> {
      node.keepWarm(loop, Role.CONTROL, Role.LOG);
      keeper = new Keeper(node, loop, budget, stores.apply(loop), metrics);
    });
    node.host().serve(HotSetApi.STATE, (_, _) -> onLoop(Keeper::state));
    node.host().serve(HotSetApi.COPY, (_, query) -> onLoop(kept -> kept.copy(query)));
    node.host().serve(HistoryApi.COMPARE_HOT_SET, (_, request) -> compare(request.partition()));
  }

  /** Whether it is being filled or is catching up, so that most pages still gather. */
  public boolean isWarming() {
    Keeper kept = keeper;
    return kept != null && kept.isWarming();
  }

  /**
   * Gives the values all that it has for them at a cut, and says whether that was anything. It
   * stops giving posts once their states take {@code mostStateBytes}.
   */
  public boolean fill(Values values, Cut cut, long mostStateBytes) {
    Keeper kept = keeper;
    Window window = kept == null ? null : kept.contents.window();
    int steps = stepsTo(cut, window);
    if (kept == null || window == null || steps < 0) {
      metrics.lateReads.inc();
      return false;
    }
    Lookup lookup = new Lookup(kept.contents, window, steps, values);
    lookup.run(mostStateBytes);
    metrics.hits.inc(lookup.hits);
    metrics.misses.inc(lookup.misses);
    return lookup.hits > 0;
  }

  /** Whether it is likely to have every restaurant that a read at a cut may meet. */
  public boolean hasRestaurantsAt(Cut cut) {
    Keeper kept = keeper;
    return kept != null && kept.hasRestaurants() && stepsTo(cut, kept.contents.window()) >= 0;
  }

  private int stepsTo(Cut cut, @Nullable Window window) {
    return window == null || window.era() != node.era() ? -1 : window.stepsTo(cut);
  }

  /**
   * Takes a store's answer, to check what the set has and to add what it lacks.
   *
   * @param era the one for which the store has proved its copies
   */
  public void offer(Cut cut, long era, GatherQuery query, Gathered answer) {
    Keeper kept = keeper;
    if (kept == null || offeredBytes.get() > node.host().heapBytes() / HEAP_PARTS) {
      return;
    }
    long bytes = BYTES_PER_ANSWER + answer.bodies().stream().mapToLong(body -> body.length).sum();
    offeredBytes.addAndGet(bytes);
    loop.execute(() -> {
      offeredBytes.addAndGet(-bytes);
      kept.take(cut, era, query, answer);
    });
  }

  private CompletableFuture<Method.None> compare(int partition) {
    Keeper kept = started();
    CompletableFuture<Method.None> done = new CompletableFuture<>();
    loop.execute(() -> kept.compareWithLog(partition, () -> done.complete(Method.NONE)));
    return done;
  }

  private <R> CompletableFuture<R> onLoop(Function<Keeper, R> answer) {
    Keeper kept = started();
    return CompletableFuture.supplyAsync(() -> answer.apply(kept), loop);
  }

  private Keeper started() {
    Keeper kept = keeper;
    if (kept == null) {
      throw new Refused(Refused.Reason.NOT_READY, "this hot set has not started");
    }
    return kept;
  }
}
