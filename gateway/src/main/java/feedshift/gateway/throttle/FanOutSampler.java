package feedshift.gateway.throttle;

import feedshift.core.api.Cut;
import feedshift.core.api.FlowApi.Load;
import feedshift.core.api.PromptReads;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Layout;
import feedshift.core.event.Counters;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.flow.Window;
import feedshift.gateway.parse.EventBatch;
import feedshift.gateway.routing.Countdown;
import feedshift.gateway.routing.Route;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Estimates how many feed entries a bulk write's events make, from the counters of a few of their
 * users. Lag shows a cost only once the events are saved, which is too late for an import that
 * turns at full speed to authors with many followers. Use it on one loop.
 */
final class FanOutSampler {
  private static final int SAMPLES = 32;

  /** Writing so many entries costs about as much as the rest of an event. */
  private static final double ENTRIES_PER_UNIT = 8;

  /** Beyond about this, stores write references. */
  static final int MOST_ENTRIES = 256;

  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final int SLOTS = Counters.Subject.USER.slots();
  private static final int FOLLOWED = Counters.Subject.USER.names().indexOf("followed");
  private static final int UNFOLLOWED = Counters.Subject.USER.names().indexOf("unfollowed");

  /**
   * @param perLoad for each {@link Load}, how many units one of the batch's counts for
   * @param popular the sampled authors with so many followers that stores write references
   * @param kind see {@link Window#kindOf}
   */
  record Weights(double[] perLoad, LongSet popular, int kind) {}

  /** A post goes to this user's followers, and a follow brings this user's posts. */
  private record Sample(Load load, long user) {
    long entries(long[] counters, int at) {
      long all = counters[at + FOLLOWED] - counters[at + UNFOLLOWED];
      if (load == Load.FOLLOW) {
        all =
            Arrays.stream(EventType.values())
                .filter(EventType::isPost)
                .mapToLong(type -> counters[at + Counters.actorSlot(type)])
                .sum();
      }
      return Math.clamp(all, 0, MOST_ENTRIES);
    }
  }

  private final Loop loop;
  private final Layout layout;
  private final Supplier<StoreRoutes> routes;
  private final Supplier<Cut> cuts;

  /** The last estimates, which also stand for a write whose sample the stores do not answer. */
  private final double[] weights = new double[Load.COUNT];

  private int turn;
  private int kind;
  private double lastMeanWeight;

  FanOutSampler(Loop loop, Layout layout, Supplier<StoreRoutes> routes, Supplier<Cut> cuts) {
    this.loop = loop;
    this.layout = layout;
    this.routes = routes;
    this.cuts = cuts;
    Arrays.fill(weights, 1);
  }

  void weigh(EventBatch batch, Consumer<Weights> onWeights) {
    Cut cut = cuts.get();
    StoreRoutes known = routes.get();
    Map<Integer, List<Sample>> byRoute = new TreeMap<>();
    for (Sample sample : samplesOf(batch)) {
      int route = known.indexOf(cut.sharding(layout).contentOf(sample.user), cut);
      if (known.get(route).nodes().length > 0) {
        byRoute.computeIfAbsent(route, _ -> new ArrayList<>()).add(sample);
      }
    }
    long[] entries = new long[Load.COUNT];
    int[] answered = new int[Load.COUNT];
    LongSet popular = SecretHash.newSet();
    Runnable ended =
        new Countdown(
            byRoute.size() + 1,
            () -> {
              Arrays.setAll(
                  weights,
                  i ->
                      answered[i] == 0
                          ? weights[i]
                          : 1 + entries[i] / ENTRIES_PER_UNIT / answered[i]);
              onWeights.accept(new Weights(weights.clone(), popular, kindOf(batch)));
            });
    turn++;
    byRoute.forEach((route, samples) -> {
      long[] users = samples.stream().mapToLong(Sample::user).toArray();
      gather(
          replicasOf(known.get(route)),
          0,
          new StoreApi.GatherQuery(
              cut.number(), cut.epochs(), new long[0], false, users, new long[0]),
          gathered -> {
            for (int i = 0; i < users.length; i++) {
              Sample sample = samples.get(i);
              long count = sample.entries(gathered.userCounters(), i * SLOTS);
              entries[sample.load.ordinal()] += count;
              answered[sample.load.ordinal()]++;
              if (sample.load == Load.POST && count == MOST_ENTRIES) {
                popular.add(sample.user);
              }
            }
            ended.run();
          },
          ended);
    });
    ended.run();
  }

  /** A copy that trails would hold the write up, so only the last one may wait for the cut. */
  private void gather(
      int[] replicas,
      int index,
      StoreApi.GatherQuery query,
      Consumer<StoreApi.Gathered> onAnswer,
      Runnable onFailure) {
    boolean isLast = index == replicas.length - 1;
    loop.call(
        replicas[index],
        isLast ? StoreApi.GATHER : PromptReads.of(StoreApi.GATHER),
        query,
        TIMEOUT,
        onAnswer,
        refusal -> {
          if (isLast || refusal.reason() != Refused.Reason.NOT_READY) {
            onFailure.run();
          } else {
            gather(replicas, index + 1, query, onAnswer, onFailure);
          }
        });
  }

  /** A new kind starts slowly, so the samples' noise must not make one. Only a jump does. */
  private int kindOf(EventBatch batch) {
    double mean =
        Arrays.stream(Load.values())
                .mapToDouble(
                    load -> weights[load.ordinal()] * batch.unitsOf(load) * load.assumedNanos)
                .sum()
            / batch.size();
    if (mean > 2 * lastMeanWeight || mean < lastMeanWeight / 2) {
      kind = Window.kindOf((long) mean, 1);
    }
    lastMeanWeight = mean;
    return kind;
  }

  private int[] replicasOf(Route route) {
    int[] live =
        IntStream.range(0, route.nodes().length)
            .filter(i -> (route.live() >> i & 1) != 0)
            .map(i -> route.nodes()[i])
            .toArray();
    return live.length == 0
        ? new int[] {route.nodes()[0]}
        : IntStream.range(0, live.length)
            .map(i -> live[Math.floorMod(turn + i, live.length)])
            .toArray();
  }

  private static List<Sample> samplesOf(EventBatch batch) {
    List<Sample> samples = new ArrayList<>();
    int heavy = Math.min(batch.size(), batch.unitsOf(Load.FOLLOW) + batch.unitsOf(Load.POST));
    int step = Math.ceilDiv(heavy, SAMPLES);
    EventView event = new EventView();
    for (EventBatch.Part part : batch.parts()) {
      ByteReader events = new ByteReader(part.events().array(), 0, part.events().size());
      for (int i = 0; i < part.positions().size(); i++) {
        event.wrapNext(events);
        Load load = Load.of(event.type());
        // An even step could miss every post of an import whose kinds alternate.
        if (load != Load.LIGHT && Bytes.mix(part.positions().getInt(i)) % step == 0) {
          samples.add(new Sample(load, load == Load.FOLLOW ? event.subject() : event.actor()));
        }
      }
    }
    return samples;
  }
}
