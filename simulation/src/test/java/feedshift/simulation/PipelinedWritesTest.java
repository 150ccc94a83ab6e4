package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Fault.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * So many writers at once that every gateway and leader has several appends in flight, while log
 * nodes fail. Each writer is one actor, who sends a request again until it is saved, and only then
 * the next. So the log must hold exactly each actor's ids from 0 on, in order.
 */
class PipelinedWritesTest {
  private static final int WRITERS = 24;
  private static final int EVENTS_IN_A_WRITE = 3;
  private static final int FAULTS = 6;
  private static final JsonMapper JSON = new JsonMapper();

  private final Map<Long, Long> saved = new TreeMap<>();
  private final Set<Long> resent = new HashSet<>();
  private boolean isStopped;
  private int writing = WRITERS;

  /** The writes that waited out a change of leader. */
  private int failedOver;

  /** The writes that waited for a commit of over a round, and yet had not queued at the gateway. */
  private int pipelined;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachEventIsSavedOnceAndInItsActorsOrder(long seed) {
    Scenario.play(
        seed,
        64 << 20,
        s -> {
          slowTheLog(s);
          LongStream.range(0, WRITERS).forEach(writer -> write(s, Scenario.CROWD + writer));
          for (int fault = 0; fault < FAULTS; fault++) {
            s.runMillis(150);
            int kind = (int) ((seed + fault) % FAULTS);
            s.clients.excusing(Reach.MINORITY, () -> breakAndMend(s, kind));
          }
          isStopped = true;
          s.world.runUntil(() -> writing == 0, Duration.ofSeconds(60));
          s.cluster.resetDelays();

          assertThat(failedOver).isPositive();
          assertThat(pipelined).isGreaterThan(500);
          s.inBothOnceFresh(dc -> {
            Map<Long, List<Long>> exported = new TreeMap<>();
            var export = new Http.Call("GET", "/v1/admin/export", "admin", null, new byte[0]);
            for (String line : s.app.answer(dc, export).text().lines().toList()) {
              JsonNode event = JSON.readTree(line);
              long actor = event.has("actor") ? event.required("actor").asLong() : -1;
              if (saved.containsKey(actor)) {
                exported
                    .computeIfAbsent(actor, _ -> new ArrayList<>())
                    .add(event.required("id").asLong());
              }
            }
            assertThat(exported).hasSize(WRITERS);
            saved.forEach((actor, count) -> {
              assertThat(exported.get(actor))
                  .isEqualTo(LongStream.range(0, count).boxed().toList());
              assertThat(s.app.counter(dc, "/v1/users/" + actor, "likes")).isEqualTo(count);
            });
          });
          s.clients.exchanges().forEach(PipelinedWritesTest::checkServed);
        });
  }

  /** The faults excuse no call. */
  private static void checkServed(Exchange exchange) {
    if (exchange.call().needsAdminToken()) {
      return;
    }
    assertThat(exchange.reply().isUnknown()).as(exchange.reply().body()).isFalse();
    if (!exchange.call().isWrite()) {
      assertThat(exchange.end() - exchange.start()).isLessThanOrEqualTo(Exchange.SECOND);
    }
  }

  private static void slowTheLog(Scenario s) {
    for (int from : s.east(Role.LOG)) {
      s.world.setSyncTime(from, Duration.ofMillis(2));
      for (int to : s.east(Role.LOG)) {
        s.world.setDelay(from, to, Duration.ofMillis(4), Duration.ofMillis(3));
      }
    }
  }

  private static void breakAndMend(Scenario s, int fault) {
    SplittableRandom random = s.world.random();
    int[] logs = s.east(Role.LOG);
    int place = random.nextInt(2); // The first two lead a partition each.
    int leader = logs[place];
    int follower = logs[(place + 1 + random.nextInt(2)) % logs.length];
    switch (fault) {
      case 0 -> {
        s.world.powerLoss(leader);
        s.runMillis(random.nextInt(1000));
        s.cluster.start(leader);
      }
      case 1 -> {
        s.world.pause(leader);
        s.runMillis(800);
        s.world.resume(leader);
      }
      case 2 -> loseBriefly(s, leader, follower);
      case 3 -> loseBriefly(s, follower, leader);
      case 4 -> loseBriefly(s, leader, s.east(Role.GATEWAY)[0]);
      default -> {
        s.world.partition(new int[] {leader}, logs);
        s.runMillis(1200);
        s.world.heal();
      }
    }
    s.cluster.awaitReady(Duration.ofSeconds(30));
  }

  /** Only some of the messages in flight are lost, so later ones arrive without them. */
  private static void loseBriefly(Scenario s, int from, int to) {
    for (int time = 0; time < 5; time++) {
      s.world.cut(from, to);
      s.runMillis(3);
      s.world.heal(from, to);
      s.runMillis(30);
    }
  }

  private void write(Scenario s, long actor) {
    long first = saved.getOrDefault(actor, 0L);
    long sent = s.world.nanoTime();
    s.cluster.send(
        s.app.gateway(EAST),
        App.write(
            App.each(first, EVENTS_IN_A_WRITE, id -> s.app.like(actor, id, Scenario.AUTHOR, 1))),
        reply -> {
          if (reply.isUnknown()) {
            // A sound leader's answer was lost. No change of leader may fail a write.
            assertThat(reply.text()).contains("(timeout)");
            resent.add(actor);
          } else {
            assertThat(reply.status()).isEqualTo(200);
            if (!resent.remove(actor)) {
              assertThat(reply.json().required("saved").asInt()).isEqualTo(EVENTS_IN_A_WRITE);
            }
            failedOver += s.world.nanoTime() - sent > Duration.ofMillis(300).toNanos() ? 1 : 0;
            saved.put(actor, first + EVENTS_IN_A_WRITE);
            String timing = reply.headerMap().getOrDefault("Server-Timing", "");
            pipelined += timing.contains("commit") && !timing.matches("(.* )?queue.*") ? 1 : 0;
            if (isStopped) {
              writing--;
              return;
            }
          }
          s.world.after(
              Duration.ofNanos(s.world.random().nextLong(10_000_000)), () -> write(s, actor));
        });
  }
}
