package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The model against a naive replay of the same lines, and against planted faults. */
class FinalCheckTest {
  private static final List<Share> EAST = List.of(new Share(0, 0, 1));
  private static final Workload WORKLOAD =
      new Workload(
          5,
          new Scale(Scale.LEAST_CYCLES),
          List.of(
              new Round(1_800_000_000_000L, 50_000, 4, true),
              new Round(1_800_000_001_000L, 300, 4, true)));
  private static final Sample FEW =
      new Sample(
          List.of(new Feed(Feed.Of.HOME, 9)), List.of(new Subject(Subject.Of.USERS, 9)), 1000);

  private static MockCluster cluster;

  @BeforeAll
  static void load() throws IOException {
    cluster = new MockCluster();
    cluster.refuseOneWriteIn = 3;
    try (Rig rig = rig()) {
      Loader.send(
          rig,
          WORKLOAD,
          List.of(new Share(0, 0, 2), new Share(0, 1, 2), new Share(1, 0, 1)),
          0,
          WORKLOAD.length());
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void modelAgreesWithANaiveReplay() {
    Findings findings = check(Sample.everything(WORKLOAD), _ -> {});
    assertThat((long) cluster.store.size()).isEqualTo(2 * WORKLOAD.length());
    assertThat(findings.summary().details()).isEmpty();
    assertThat(findings.get(Findings.Count.CHECKED_ENTRIES)).isGreaterThan(80_000);
  }

  @Test
  void aShallowSampleStopsAtItsDepth() {
    Findings findings =
        check(new Sample(List.of(new Feed(Feed.Of.RESTAURANT, 0)), List.of(), 200), _ -> {});
    assertThat(findings.wrong()).isZero();
    assertThat(findings.get(Findings.Count.CHECKED_ENTRIES)).isEqualTo(200);
  }

  @Test
  void plantedFaultsInAPageAreCaught() {
    assertThat(brokenRules(entries -> entries.set(1, entries.get(0)))).containsExactly("duplicate");
    assertThat(brokenRules(entries -> entries.insert(0, entries.remove(1))))
        .containsExactly("order");
    assertThat(brokenRules(entries -> entries.remove(3))).containsExactly("full page");
    assertThat(brokenRules(entries -> ((ObjectNode) entries.get(2)).put("text", "old")))
        .containsExactly("entry");
    assertThat(brokenRules(entries -> ((ObjectNode) entries.get(0)).put("id", 7)))
        .containsExactly("form");
    assertThat(brokenRules(entries -> ((ObjectNode) entries.get(0)).put("id", "7")))
        .containsExactly("extra entry");
    assertThat(
            brokenRules(
                entries -> ((ObjectNode) entries.get(0).at("/counters/post")).put("likes", 99_999)))
        .containsExactly("counter");
  }

  @Test
  void aFeedThatEndsEarlyAndALostCounterAreCaught() {
    Findings findings = check(FEW, answer -> answer.putNull("next").remove("users"));
    assertThat(findings.summary().wrong()).containsOnlyKeys("missing entry", "counter");
  }

  private static Set<String> brokenRules(Consumer<ArrayNode> fault) {
    Consumer<ObjectNode> tamper =
        answer ->
            answer.optional("entries").ifPresent(entries -> fault.accept((ArrayNode) entries));
    return check(FEW, tamper).summary().wrong().keySet();
  }

  private static Findings check(Sample sample, Consumer<ObjectNode> tamper) {
    cluster.tamper = tamper;
    try (Rig rig = rig()) {
      FinalCheck.run(rig, WORKLOAD, sample, EAST);
      return rig.findings();
    }
  }

  private static Rig rig() {
    return MockCluster.quietRig(cluster.file());
  }
}
