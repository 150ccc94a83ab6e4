package feedshift.harness.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficTest {
  private static final long STEP = 5_000;

  private long now;

  @Test
  void aRightClusterKeepsEveryPromiseAndEachIsTried() {
    for (long seed = 1; seed <= 2; seed++) {
      for (Verdict verdict : Checker.check(run(seed, 2500))) {
        assertThat(verdict.held() && verdict.checked() > 0)
            .as("seed %d: %s", seed, verdict)
            .isTrue();
      }
    }
  }

  @Test
  void aNewerHistoryIsRefused(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("history");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("{\"format\":2}".getBytes(StandardCharsets.UTF_8));
    }
    assertThatThrownBy(() -> History.read(file)).hasMessageEndingWith("not a history of format 1");
  }

  @Test
  void aSeedGivesOneHistoryWhichSurvivesItsFile(@TempDir Path dir) throws IOException {
    run(7, 200).write(dir.resolve("history"));
    assertThat(History.read(dir.resolve("history"))).isEqualTo(run(7, 200));
  }

  /** Calls overlap, and some writes or their answers are lost. */
  private History run(long seed, int calls) {
    now = 0;
    SplittableRandom random = new SplittableRandom(seed);
    ModelCluster cluster = new ModelCluster();
    Traffic traffic = new Traffic(seed, () -> 1_800_000_000_000L + now / 1000);
    List<Exchange> all = new ArrayList<>();
    PriorityQueue<Exchange> out = new PriorityQueue<>(Comparator.comparingLong(Exchange::end));
    for (int made = 0; made < calls || !traffic.isEveryWriteAnswered(); made++) {
      now += STEP;
      while (!out.isEmpty() && out.peek().end() < now) {
        traffic.answered(out.remove());
      }
      for (Call call :
          (made < calls ? Optional.of(traffic.next()) : traffic.nextResend()).stream().toList()) {
        Reply reply = random.nextInt(30) == 0 ? Reply.none("lost") : cluster.answer(call, now);
        Exchange exchange =
            new Exchange(
                call,
                "gateway" + call.dc(),
                now,
                now + random.nextLong(10 * STEP),
                random.nextInt(30) == 0 ? Reply.none("lost") : reply);
        out.add(exchange);
        all.add(exchange);
      }
    }
    Fault lossy = new Fault("lossy", Fault.Reach.MINORITY, 0, now);
    now += 10 * Exchange.SECOND;
    for (FinalReads reads = traffic.finalReads(); !reads.isDone(); now += STEP) {
      Call call = reads.next().orElseThrow();
      all.add(new Exchange(call, "gateway" + call.dc(), now, now + 1, cluster.answer(call, now)));
      reads.answered(all.getLast());
    }
    Call write = all.getFirst().call();
    all.add(new Exchange(write, "gateway" + write.dc(), now, now + 1, cluster.answer(write, now)));
    return new History(all, List.of(lossy));
  }
}
