package feedshift.harness;

import feedshift.harness.Relief.Condition;
import feedshift.harness.Relief.Handover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Carries out {@link Relief} among the load machines. Each tells the leader how late it runs. The
 * leader asks a helper to take a stint, and tells the stint's owner once it has. So nobody waits
 * for a message, and one that is lost or late can only have a stint sent twice.
 */
final class Handovers implements AutoCloseable {
  /** Three messages must arrive meanwhile, each perhaps from the other data center. */
  private static final int STINTS_AHEAD = 3;

  private static final long OLD_NEWS_NANOS = 4 * Stint.NANOS;

  /** A machine without requests is less late, so its lateness fades only by half in two seconds. */
  private static final double KEPT_EACH_STINT = 0.917;

  /** One pause, such as a collection, counts for a quarter. */
  private static final double WEIGHT_OF_LAST_STINT = 0.25;

  /** It has one of its parts. */
  private record Message(
      @Nullable Condition condition, @Nullable Handover wanted, @Nullable Handover taken) {}

  private record Heard(Condition condition, long at, Consumer<Message> reply) {}

  private final int part;
  private final List<LaneDriver> drivers;
  private final Consumer<Message> toLeader;
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("handovers").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Only the leader hears of others. */
  private final Map<Integer, Heard> machines = new HashMap<>();

  private final long[] lateNanos;
  private double recentlyLate;
  private double late;
  private long plannedStint = -1;
  private int turn;

  Handovers(Team team, List<LaneDriver> drivers) {
    this.drivers = drivers;
    part = team.self().part();
    lateNanos = new long[drivers.size()];
    if (team.leads()) {
      toLeader = message -> lead(message, this::follow);
      team.sideLinks().forEach(link -> listen(link, message -> lead(message, link::send)));
    } else {
      toLeader = team.sideLinks().getFirst()::send;
      listen(team.sideLinks().getFirst(), this::follow);
    }
    if (team.size() > 1) {
      // It ticks early in each stint, so that a little delay skips none.
      long wait = Stint.NANOS / 10 - now();
      var _ = thread.scheduleAtFixedRate(this::tick, wait, Stint.NANOS, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private long now() {
    return drivers.getFirst().lane.now();
  }

  private void listen(Link link, Consumer<Message> handler) {
    Thread.ofPlatform()
        .daemon()
        .name("handovers-in")
        .start(() -> {
          try {
            while (!thread.isShutdown()) {
              Message message = link.receive(Message.class);
              thread.execute(() -> handler.accept(message));
            }
          } catch (RunFailed | JacksonException _) {
            // The run has ended, or fails at the team's next meeting.
          }
        });
  }

  private void tick() {
    long most = 0;
    for (int i = 0; i < lateNanos.length; i++) {
      long total = drivers.get(i).lateNanos();
      most = Math.max(most, total - lateNanos[i]);
      lateNanos[i] = total;
    }
    recentlyLate +=
        (Math.min(1, (double) most / Stint.NANOS) - recentlyLate) * WEIGHT_OF_LAST_STINT;
    late = Math.max(recentlyLate, late * KEPT_EACH_STINT);
    List<Share> lanes = drivers.stream().map(driver -> driver.lane.share()).toList();
    toLeader.accept(new Message(new Condition(part, late, lanes), null, null));
    long stint = now() / Stint.NANOS + STINTS_AHEAD;
    // A machine that sent nothing in the warm-up would come back with cold code.
    long warmUpEnd = TimeUnit.SECONDS.toNanos(drivers.getFirst().lane.plan().warmUpS());
    if (stint > plannedStint && stint * Stint.NANOS >= warmUpEnd) {
      plannedStint = stint;
      machines.values().removeIf(heard -> now() - heard.at > OLD_NEWS_NANOS);
      Relief.plan(machines.values().stream().map(Heard::condition).toList(), stint)
          .forEach(handover -> tell(handover.to(), new Message(null, handover, null)));
    }
  }

  private void lead(Message message, Consumer<Message> reply) {
    if (message.condition != null) {
      machines.put(message.condition.part(), new Heard(message.condition, now(), reply));
    } else if (message.taken != null) {
      tell(message.taken.from(), message);
    }
  }

  private void tell(int machine, Message message) {
    Heard heard = machines.get(machine);
    if (heard != null) {
      heard.reply.accept(message);
    }
  }

  private void follow(Message message) {
    if (message.wanted != null) {
      take(message.wanted);
    } else if (message.taken != null) {
      Stint stint = message.taken.stint();
      drivers.stream()
          .filter(driver -> driver.lane.share().equals(stint.share()))
          .forEach(driver -> driver.lane.loop().execute(() -> driver.passOn(stint)));
    }
  }

  private void take(Handover handover) {
    List<LaneDriver> able =
        drivers.stream().filter(it -> it.lane.dc() == handover.stint().share().dc()).toList();
    LaneDriver driver = able.get(turn++ % able.size());
    driver
        .lane
        .loop()
        .execute(() -> {
          if (driver.take(handover.stint())) {
            thread.execute(() -> toLeader.accept(new Message(null, null, handover)));
          }
        });
  }
}
