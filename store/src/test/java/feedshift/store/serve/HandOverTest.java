package feedshift.store.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work takes no time in a simulation, so this node's clock also counts what its gathers cost. */
class HandOverTest {
  private static final long GATHER_NANOS = 400_000;

  private final SimWorld world = new SimWorld(1);
  private long workedNanos;

  @Test
  void aBurstGoesToOtherThreadsAfterAMillisecondAndAnotherCallersGatherDoesNot() {
    ReadQueues queues = queuesOn(4);
    List<CompletableFuture<String>> burst =
        Stream.generate(() -> gather(queues, 1)).limit(20).toList();
    assertThat(burst).filteredOn(CompletableFuture::isDone).hasSize(3);
    assertThat(gather(queues, 2)).isCompletedWithValue("found");

    world.runFor(Duration.ofMillis(100));
    assertThat(burst).allMatch(answer -> answer.resultNow().equals("found"));
    assertThat(gather(queues, 1)).isDone();
  }

  @Test
  void gathersThatLeaveTheThreadMostlyIdleStayOnIt() {
    ReadQueues queues = queuesOn(4);
    for (int i = 0; i < 100; i++) {
      assertThat(gather(queues, 1)).isDone();
      world.runFor(Duration.ofMillis(1));
    }
  }

  @Test
  void aNodeWithOneCoreHandsNothingOver() {
    ReadQueues queues = queuesOn(1);
    assertThat(Stream.generate(() -> gather(queues, 1)).limit(20)).allMatch(it -> it.isDone());
  }

  /** Only a refusal that is thrown makes the read wait for its cut. */
  @Test
  void aGatherThatComesBeforeItsCutIsNotHandedOver() {
    ReadQueues queues = queuesOn(4);
    assertThat(Stream.generate(() -> gather(queues, 1)).limit(5).toList().getLast()).isNotDone();
    Runnable tooEarly =
        () -> {
          throw OpenShards.NOT_YET;
        };
    assertThatThrownBy(() -> queues.gather(1, tooEarly, () -> "", new CompletableFuture<>()))
        .isSameAs(OpenShards.NOT_YET);
  }

  private CompletableFuture<String> gather(ReadQueues queues, int caller) {
    CompletableFuture<String> answer = new CompletableFuture<>();
    queues.gather(
        caller,
        () -> {},
        () -> {
          workedNanos += GATHER_NANOS;
          return "found";
        },
        answer);
    return answer;
  }

  private ReadQueues queuesOn(int cores) {
    world.setMachine(cores, 64 << 20);
    Host host = world.host(0);
    return new ReadQueues(
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) ->
                    method.getName().equals("nanoTime")
                        ? host.nanoTime() + workedNanos
                        : method.invoke(host, arguments)));
  }
}
