package feedshift.system;

import static feedshift.system.Events.about;
import static feedshift.system.Events.checkin;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Events.review;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Fills real list nodes, in each of the ways that could end them. */
@Order(SharedCluster.FIRST)
class FullListStoreIT {
  private static final String FULL = "the list store is full";
  private static final String TEXT = "x".repeat(30_000);

  @Test
  void noEventHealedPartitionOrRollbackEndsAListNode(@TempDir Path dir) throws IOException {
    Cluster cluster = new Cluster(Shell.LAUNCHER, dir).up();
    try (cluster) {
      cluster.partition();
      List<ObjectNode> east = fill(cluster.east(), FullListStoreIT::longPosts, "keeps room");
      List<ObjectNode> west = fill(cluster.west(), FullListStoreIT::longPosts, "keeps room");
      cluster.heal();
      awaitWithNoFailedRead(cluster, west.getLast(), east.getLast());

      fill(cluster.east(), FullListStoreIT::likesOfManyPosts, FULL);
      cluster.east().get(pathOf(east.getFirst())).is(200);

      cluster.east().save(east.stream().map(FullListStoreIT::deleteOf).toList());
      cluster.west().save(List.of(checkin(newId())));
      cluster.west().get(pathOf(east.getFirst())).is(410);

      cluster.moveToRowStore();
      for (int posts = 0; posts < east.size() + west.size(); ) {
        List<ObjectNode> more = longPosts();
        assertThat(writeWhenPaced(cluster.east(), more).status()).isEqualTo(200);
        posts += more.size();
      }
      cluster.ask("finish", "{}");
      cluster.awaitAll("finished");

      cluster.ask("rollback", "{}");
      for (String dc : Cluster.DCS) {
        eventually(() ->
            assertThat(cluster.shards(dc, "detail"))
                .allMatch(detail -> detail.contains("the rollback waits"))
                .anyMatch(detail -> detail.contains("memory is short on " + dc + "-list")));
        assertThat(cluster.shards(dc, "serving")).containsOnly("row");
        assertThat(cluster.admin(dc).get("/v1/admin/nodes").ok().path("nodes"))
            .allMatch(node -> node.path("ready").asBoolean());
      }
      assertThat(writeWhenPaced(cluster.west(), longPosts()).status()).isEqualTo(200);
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "the list nodes logged:\n%s\n\n%s"
              .formatted(cluster.logTail("east-list-1"), cluster.logTail("west-list-1")),
          failure);
    }
  }

  /** Reads on both sides until each shows the other's post. It may be missing, but never fail. */
  private static void awaitWithNoFailedRead(Cluster cluster, ObjectNode ofWest, ObjectNode ofEast) {
    List<Answer> answers = new ArrayList<>();
    eventually(() -> {
      List<Answer> both =
          List.of(cluster.east().get(pathOf(ofWest)), cluster.west().get(pathOf(ofEast)));
      answers.addAll(both);
      both.forEach(answer -> answer.is(200));
    });
    assertThat(answers)
        .allSatisfy(answer -> assertThat(answer.status()).as(answer.body()).isIn(200, 404));
  }

  /** Writes until that is refused for the reason, and returns what was saved. */
  private static List<ObjectNode> fill(
      Gateway gateway, Supplier<List<ObjectNode>> batches, String reason) {
    List<ObjectNode> saved = new ArrayList<>();
    for (int sent = 0; sent < 10_000; sent++) {
      List<ObjectNode> batch = batches.get();
      Answer answer = writeWhenPaced(gateway, batch);
      if (answer.status() != 200) {
        assertThat(answer.problem(503).path("detail").asString()).contains(FULL, reason);
        return saved;
      }
      saved.addAll(batch.stream().filter(event -> event.has("text")).toList());
    }
    throw new AssertionError("the list store never became full");
  }

  /** Sends a batch again until it is saved, or refused for lack of room. */
  private static Answer writeWhenPaced(Gateway gateway, List<ObjectNode> batch) {
    List<Answer> answers = new ArrayList<>();
    eventually(() -> {
      answers.add(gateway.write(batch));
      Answer last = answers.getLast();
      assertThat(last.status() == 200 || last.body().contains(FULL)).as(last.body()).isTrue();
    });
    return answers.getLast();
  }

  /** So few are not paced as an import is. */
  private static List<ObjectNode> longPosts() {
    return Stream.generate(() -> review(newId(), TEXT)).limit(3).toList();
  }

  private static List<ObjectNode> likesOfManyPosts() {
    return Stream.generate(() -> about(checkin(newId()), "like", newId())).limit(10_000).toList();
  }

  private static ObjectNode deleteOf(ObjectNode post) {
    return about(post, "delete", post.path("actor").asLong());
  }
}
