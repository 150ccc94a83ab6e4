package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.config.Role;
import feedshift.harness.history.Fault.Reach;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log leader hands over under a stream of writes, and a machine stalls at some step of that, as a
 * starved one does. Each write has one new event and one that was saved long before.
 */
class HandOverWritesTest {
  private static final Duration STALL = Duration.ofMillis(400);
  private static final String HANDS_OVER = "log: {} hands over to node {}: {}";

  /** The fault, and how long the slowest write may take. */
  enum Mishap {
    /** Its last answers leave after the successor has taken over. */
    LEADERS_ANSWERS_ARE_LATE(60),
    /** Before it has called its successor, this is a pause like any other. */
    LEADER_PAUSES(STALL.toMillis() + 60),
    LEADER_LOSES_POWER(1500),
    SUCCESSOR_HEARS_NOTHING(120),
    SUCCESSOR_PAUSES(STALL.toMillis() + 60),
    THIRD_MEMBER_PAUSES(30);

    final long mostMillis;

    Mishap(long mostMillis) {
      this.mostMillis = mostMillis;
    }
  }

  private final List<Long> millis = new ArrayList<>();
  private String old = "";
  private long sent;
  private boolean isWriting;

  @ParameterizedTest
  @CsvSource({
    "LEADERS_ANSWERS_ARE_LATE, 0",
    "LEADER_PAUSES, 0",
    "LEADER_PAUSES, 5000",
    "LEADER_LOSES_POWER, 0",
    "SUCCESSOR_HEARS_NOTHING, 0",
    "SUCCESSOR_PAUSES, 0",
    "SUCCESSOR_PAUSES, 5000",
    "THIRD_MEMBER_PAUSES, 0"
  })
  void noWriteIsRefusedOrMiscounted(Mishap mishap, long afterMicros) {
    Scenario.play(
        mishap.ordinal(),
        64 << 20,
        s -> {
          s.clients.setRate(1);
          old = like(s, 0);
          s.app.save(EAST, old);
          Duration moment = Duration.ofNanos(afterMicros * 1000);
          s.clients.excusing(Reach.MINORITY, () -> handOver(s, mishap, moment));
          assertThat(millis).hasSize((int) sent).hasSizeGreaterThan(400);
          assertThat(millis.stream().mapToLong(took -> took).max().orElseThrow())
              .isLessThanOrEqualTo(mishap.mostMillis);
          s.inBothOnceFresh(
              dc -> assertThat(s.app.counter(dc, Scenario.OF_AUTHOR, "likes")).isEqualTo(sent + 1));
        });
  }

  /** The preferred leader is restarted, and gets the lead back after five seconds. */
  private void handOver(Scenario s, Mishap mishap, Duration moment) {
    int[] replicas =
        s.cluster.layout.logReplicas(EAST, s.cluster.layout.partitionOf(Scenario.AUTHOR));
    int successor = replicas[0];
    s.cluster.kill(successor);
    s.runMillis(1000);
    int leader = leaderOf(s, replicas[1], replicas[2]);
    int third = leader == replicas[1] ? replicas[2] : replicas[1];
    s.cluster.start(successor);
    s.runMillis(4900);
    for (int from : replicas) {
      for (int to : replicas) {
        s.world.setDelay(from, to, Duration.ofMillis(1), Duration.ofMillis(1));
      }
    }
    isWriting = true;
    keepWriting(s);
    long before = handOvers(s);
    s.world.runUntil(() -> handOvers(s) > before, Duration.ofSeconds(10));
    s.world.runFor(moment);
    switch (mishap) {
      case LEADERS_ANSWERS_ARE_LATE -> s.delayAnswersOf(new int[] {leader}, STALL);
      case LEADER_PAUSES -> s.world.pause(leader);
      case LEADER_LOSES_POWER -> s.world.powerLoss(leader);
      case SUCCESSOR_HEARS_NOTHING -> s.world.setDelay(leader, successor, STALL, Duration.ZERO);
      case SUCCESSOR_PAUSES -> s.world.pause(successor);
      case THIRD_MEMBER_PAUSES -> s.world.pause(third);
    }
    s.world.runFor(STALL);
    Arrays.stream(replicas).forEach(s.world::resume);
    s.cluster.resetDelays();
    s.runMillis(100);
    isWriting = false;
    s.runMillis(1500);
    s.cluster.start(leader);
    s.cluster.awaitReady(Duration.ofSeconds(30));
  }

  private static long handOvers(Scenario s) {
    return s.cluster.diary.counts().getOrDefault(HANDS_OVER, 0L);
  }

  private static int leaderOf(Scenario s, int one, int other) {
    int partition = s.cluster.layout.partitionOf(Scenario.AUTHOR);
    try {
      s.world.call(other, one, LogApi.APPEND, new LogApi.Append(partition, new byte[0]));
      return one;
    } catch (Refused _) {
      return other;
    }
  }

  private static String like(Scenario s, long id) {
    return s.app.like(Scenario.AUTHOR, id, Scenario.READER, id);
  }

  private void keepWriting(Scenario s) {
    if (!isWriting) {
      return;
    }
    long start = s.world.nanoTime();
    int[] gateways = s.east(Role.GATEWAY);
    sent++;
    s.cluster.send(
        gateways[(int) (sent % gateways.length)],
        App.write(List.of(old, like(s, sent))),
        reply -> {
          assertThat(reply.text()).isEqualTo("{\"saved\":1,\"duplicates\":1}");
          millis.add(Duration.ofNanos(s.world.nanoTime() - start).toMillis());
        });
    s.world.after(Duration.ofMillis(1), () -> keepWriting(s));
  }
}
