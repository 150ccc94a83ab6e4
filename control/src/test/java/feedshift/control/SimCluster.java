package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.RaftGroups;
import feedshift.core.api.ControlApi;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.GatewayReport;
import feedshift.core.api.ControlApi.LogReport;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.ControlApi.VisibleQuery;
import feedshift.core.api.Cut;
import feedshift.core.api.LogApi;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Both data centers' real control groups, with fake stores and logs. A reader in each checks all
 * the while that the visible cut never falls and that a cut's number names one content.
 */
final class SimCluster {
  private static final Layout LAYOUT = Layouts.SMALL;
  private static final Duration TIMEOUT = Duration.ofMillis(400);
  private static final Duration PERIOD = Duration.ofMillis(20);

  /** What the control nodes go by. */
  private final Layout layout;

  final SimWorld world;
  final Side east;
  final Side west;
  private final Map<Integer, ControlRole> roles = new HashMap<>();

  SimCluster(long seed) {
    this(new SimWorld(seed));
  }

  SimCluster(SimWorld world) {
    this(world, LAYOUT);
  }

  SimCluster(SimWorld world, Layout layout) {
    this.layout = layout;
    this.world = world;
    east = new Side(Dc.EAST);
    west = new Side(Dc.WEST);
    for (int one : east.nodes()) {
      for (int other : west.nodes()) {
        world.setDelay(one, other, Duration.ofMillis(30), Duration.ZERO);
        world.setDelay(other, one, Duration.ofMillis(30), Duration.ZERO);
      }
    }
    world.runUntil(this::isReady, Duration.ofSeconds(10));
    world.runFor(Duration.ofSeconds(2));
  }

  boolean isReady() {
    return roles.values().stream().allMatch(ControlRole::isReady);
  }

  void boot(int node) {
    boot(node, UnaryOperator.identity());
  }

  /** A control role gets its host through {@code wrap}. */
  void boot(int node, UnaryOperator<Host> wrap) {
    world.boot(
        node,
        host -> {
          if (LAYOUT.node(node).roles().contains(Role.CONTROL)) {
            Host wrapped = wrap.apply(host);
            roles.put(node, ControlRole.start(wrapped, layout, new RaftGroups(wrapped)));
          } else {
            FakeStore store = new FakeStore(node);
            (LAYOUT.node(node).dc() == Dc.EAST ? east : west).stores.put(node, store);
            startStore(host, store);
          }
        });
  }

  private static void startStore(Host host, FakeStore store) {
    host.serve(
        StoreApi.BUCKET,
        (_, query) -> CompletableFuture.completedFuture(store.bucket(query.shard())));
    Loop loop = host.newLoop("store");
    LeaderFinder finder =
        new LeaderFinder(LAYOUT.nodes(LAYOUT.node(store.node).dc(), Role.CONTROL));
    loop.execute(() -> follow(host, loop, finder, store));
  }

  private static void follow(Host host, Loop loop, LeaderFinder finder, FakeStore store) {
    int leader = finder.leader();
    loop.call(
        leader,
        ControlApi.FOLLOW,
        store.report(),
        TIMEOUT,
        orders -> {
          store.obey(orders, ControlRole.millis(host));
          follow(host, loop, finder, store);
        },
        refusal -> {
          finder.refusedBy(leader, refusal);
          loop.schedule(PERIOD, () -> follow(host, loop, finder, store));
        });
  }

  /** One data center. Its gateway node also plays the log, which mirrors while {@code linked}. */
  final class Side {
    final int[] control;
    final LeaderFinder finder;
    final Map<Integer, FakeStore> stores = new HashMap<>();
    final long[] saved = new long[Layouts.PARTITIONS];
    Cut shown = Cut.first(LAYOUT);
    List<ShardStatus> shards = List.of();
    boolean writing = true;
    boolean linked = true;

    /** A partition that saves events but does not reach control, or -1. */
    int unreported = -1;

    private final long[] mirrored = new long[Layouts.PARTITIONS];
    private final Dc dc;
    private final int gateway;
    private final Loop loop;

    Side(Dc dc) {
      this.dc = dc;
      control = LAYOUT.nodes(dc, Role.CONTROL);
      finder = new LeaderFinder(control);
      gateway = LAYOUT.nodes(dc, Role.GATEWAY)[0];
      loop = world.host(gateway).newLoop("gateway");
      world.after(Duration.ZERO, this::begin);
    }

    int[] nodes() {
      return IntStream.range(gateway, gateway + Layouts.NODES_PER_DC).toArray();
    }

    boolean allAre(ShardState state) {
      return !shards.isEmpty() && shards.stream().allMatch(shard -> shard.state() == state);
    }

    /** Sends a command until it is acknowledged. */
    Status command(Action action) {
      for (int attempt = 0; ; attempt++) {
        try {
          Command command = new Command(action, Layouts.allShards(), true, true, "test", 0);
          Status status =
              world.call(gateway, finder.leader(), ControlApi.COMMAND, command, TIMEOUT);
          shards = status.shards();
          return status;
        } catch (Refused refusal) {
          assertThat(attempt).as("seed %d: %s", world.seed(), refusal).isLessThan(100);
          world.runFor(Duration.ofMillis(100));
        }
      }
    }

    private void begin() {
      Arrays.stream(control).forEach(node -> RaftGroups.markNewCluster(world.disk(node)));
      world
          .host(gateway)
          .serve(
              LogApi.SAVED,
              (_, query) ->
                  CompletableFuture.completedFuture(new LogApi.Saved(saved[query.partition()])));
      Arrays.stream(nodes()).skip(1).forEach(SimCluster.this::boot);
      loop.execute(() -> {
        loop.every(PERIOD, this::reportPartition);
        loop.every(PERIOD, this::read);
        loop.every(Duration.ofMillis(100), this::readStatus);
      });
    }

    private <Q, R> void askLeader(Method<Q, R> method, Q request, Consumer<R> onAnswer) {
      int leader = finder.leader();
      loop.call(
          leader, method, request, TIMEOUT, onAnswer, refusal -> finder.refusedBy(leader, refusal));
    }

    private void reportPartition() {
      int partition = loop.random().nextInt(Layouts.PARTITIONS);
      saved[partition] += writing ? 3000 : 0;
      if (linked) {
        mirrored[partition] = (dc == Dc.EAST ? west : east).saved[partition];
      }
      LogApi.Place place =
          dc == Dc.EAST
              ? new LogApi.Place(saved[partition], mirrored[partition])
              : new LogApi.Place(mirrored[partition], saved[partition]);
      if (partition != unreported) {
        askLeader(ControlApi.LOG_REPORT, new LogReport(partition, place), _ -> {});
      }
    }

    private void readStatus() {
      askLeader(
          ControlApi.STATUS,
          new GatewayReport(new int[0], new int[0], new int[0], new int[0]),
          status -> {
            shards = status.shards();
            show(status.visible());
            for (ShardStatus shard : shards) {
              if (shard.state() == ShardState.MOVED || shard.state() == ShardState.FINISHED) {
                assertThat(Role.servingIn(shard.epoch())).isEqualTo(Role.ROW);
              }
            }
          });
    }

    /** Asks a random majority. If its two replicas agree, the cut counts as shown. */
    private void read() {
      long floor = shown.number();
      int left = loop.random().nextInt(control.length);
      List<Cut> answers = new ArrayList<>();
      for (int i = 1; i < control.length; i++) {
        loop.call(
            control[(left + i) % control.length],
            ControlApi.VISIBLE,
            new VisibleQuery(-1, null),
            TIMEOUT,
            visible -> {
              answers.add(Objects.requireNonNull(visible.cut()));
              if (answers.size() == 2) {
                long first = answers.getFirst().number();
                assertThat(Math.max(first, visible.number()))
                    .as("seed %d", world.seed())
                    .isGreaterThanOrEqualTo(floor);
                if (first == visible.number()) {
                  answers.forEach(this::show);
                }
              }
            },
            _ -> {});
      }
    }

    private void show(Cut cut) {
      if (cut.number() >= shown.number()) {
        requireContains(cut, shown);
      }
      if (cut.number() <= shown.number()) {
        requireContains(shown, cut);
      }
      for (int partition = 0; partition < Layouts.PARTITIONS; partition++) {
        assertThat(cut.positions()[LAYOUT.stream(dc.other(), partition)])
            .isLessThanOrEqualTo(mirrored[partition]);
      }
      if (cut.number() > shown.number()) {
        shown = cut;
      }
    }

    private static void requireContains(Cut later, Cut earlier) {
      assertThat(
              IntStream.range(0, LAYOUT.streams())
                  .allMatch(i -> later.positions()[i] >= earlier.positions()[i]))
          .isTrue();
      assertThat(
              IntStream.range(0, LAYOUT.shards())
                  .allMatch(i -> later.epochs()[i] >= earlier.epochs()[i]))
          .isTrue();
    }
  }
}
