package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Deleted texts leave every file, and nothing else changes. A negative seed gives an archive. */
class ErasureScenariosTest {
  private static final long HEAP = 64 << 10;
  private static final int POSTS = 60;
  private static final String FEED = OF_AUTHOR + "/posts";
  private static final List<Integer> KEPT =
      IntStream.rangeClosed(1, POSTS).filter(id -> id % 2 == 0).boxed().toList();

  /** Every post has an edit, and those with odd ids are deleted. */
  private static List<String> texts(Scenario s) {
    return IntStream.rangeClosed(1, POSTS)
        .boxed()
        .flatMap(id ->
            Stream.of(
                s.app.review(AUTHOR, id, Purges.text(id).repeat(id)),
                s.app.edit(AUTHOR, 100 + id, id, Purges.text(id))))
        .toList();
  }

  private static void post(Scenario s) {
    List<String> texts = texts(s);
    for (int from = 0; from < texts.size(); from += 5) {
      s.app.save(from % 2 == 0 ? EAST : WEST, texts.subList(from, from + 5));
    }
  }

  private static void delete(Scenario s) {
    s.app.save(
        EAST, App.each(0, POSTS / 2, half -> s.app.delete(AUTHOR, 200 + half, 2 * half + 1)));
  }

  private static void purge(Scenario s) {
    for (Dc dc : Dc.values()) {
      Purges.purge(s.cluster, s.app, dc);
      assertOnlyKept(s, dc);
    }
  }

  private static void assertOnlyKept(Scenario s, Dc dc) {
    assertThat(Purges.search(s.cluster, dc)).containsOnlyKeys(KEPT);
  }

  private static Http.Reply admin(Scenario s, String path) {
    return s.app.answer(
        EAST, new Http.Call("GET", "/v1/admin/" + path, "admin", null, new byte[0]));
  }

  private static Http.Reply restore(Scenario s, List<String> lines) {
    return s.app.answer(
        EAST,
        new Http.Call(
            "POST",
            "/v1/admin/restore?rivals=false",
            "admin",
            null,
            String.join("\n", lines).getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void aPurgeTakesOnlyDeletedTextsAndChangesNoAnswer(long seed) {
    Scenario.play(
        seed,
        HEAP,
        s -> {
          post(s);
          s.operator.reach("start", "moved");
          delete(s);
          s.runMillis(3000);
          List<JsonNode> feed = s.app.feed(EAST, FEED);
          assertThat(Purges.search(s.cluster, EAST).get(1))
              .anyMatch(file -> file.endsWith(".rows"))
              .anyMatch(file -> file.contains(seed < 0 ? ".log." : ".log"));
          assertThat(admin(s, "erasures/" + AUTHOR).text())
              .isEqualTo("{\"closed\":false,\"waiting\":60}");

          purge(s);
          assertThat(admin(s, "erasures/" + AUTHOR).json().get("waiting").asLong()).isZero();

          // Each identity index and post directory is made again, from erased events.
          for (int node : s.east(Role.LOG)) {
            s.clients.excusing(() -> {
              s.cluster.kill(node);
              s.world.disk(node).wipe();
              s.cluster.start(node);
            });
          }
          assertThat(s.app.answer(EAST, App.write(texts(s))).json().get("duplicates").asInt())
              .isEqualTo(2 * POSTS);
          assertThat(
                  s.app.answer(EAST, App.write(List.of(s.app.review(AUTHOR, 1, "other")))).status())
              .isEqualTo(409);
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(dc -> {
            assertThat(s.app.feed(dc, FEED)).isEqualTo(feed);
            assertOnlyKept(s, dc);
          });
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {4003, -4009})
  void noPurgeAmongRandomFaultsIsDoneWhileATextIsLeft(long seed) {
    assertThat(Trial.purging(seed).cluster.diary.counts().get("checked: same in the end"))
        .isPositive();
  }

  @Test
  void aPurgeEndsOnAClusterThatHasNoTraffic() {
    Scenario.play(
        9,
        HEAP,
        s -> {
          s.clients.stop();
          post(s);
          s.operator.reach("start", "moved");
          delete(s);
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, FEED)).hasSize(POSTS / 2));
          purge(s);
        });
  }

  @Test
  void anErasedLineIsRestoredOnlyWithItsDeleteAndIsOneEventWithItsOriginal() {
    List<String> originals = new ArrayList<>();
    List<String> erased = new ArrayList<>();
    List<String> others = new ArrayList<>();
    List<JsonNode> feed = new ArrayList<>();
    Scenario.play(
        2,
        64 << 20,
        s -> {
          post(s);
          delete(s);
          purge(s);
          originals.addAll(texts(s));
          feed.addAll(s.app.feed(EAST, FEED));
          admin(s, "export")
              .text()
              .lines()
              .filter(line -> line.contains("\"actor\":\"" + AUTHOR + "\""))
              .forEach(line -> (line.contains("erased") ? erased : others).add(line));
          assertThat(erased).hasSize(POSTS).noneMatch(line -> line.contains("secret"));
          assertThat(restore(s, erased).json().get("duplicates").asInt()).isEqualTo(POSTS);
        });
    Scenario.play(
        3,
        HEAP,
        s -> {
          assertThat(restore(s, erased).text()).contains("needs its post's delete");
          assertThat(restore(s, others).status()).isEqualTo(200);
          assertThat(s.app.answer(EAST, App.write(erased)).text()).contains("only from an export");
          assertThat(restore(s, erased).json().get("saved").asInt()).isEqualTo(POSTS);
          assertThat(restore(s, originals).json().get("saved").asInt()).isZero();
          s.inBothOnceFresh(dc -> {
            assertThat(s.app.feed(dc, FEED)).isEqualTo(feed);
            assertOnlyKept(s, dc);
          });
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {4, -4})
  void aPurgeIsNotDoneWhileANodeIsAwayOrBackOnAnOldDisk(long seed) {
    Scenario.play(
        seed,
        HEAP,
        s -> {
          int node = s.east(Role.LOG)[1];
          post(s);
          SimDisk.Snapshot old = s.world.disk(node).snapshot();
          delete(s);
          s.clients.excusing(() -> {
            s.cluster.kill(node);
            s.app.answer(EAST, Purges.START);
            s.runMillis(5000);
            assertThat(admin(s, "purge").text()).contains("running", "does not answer");

            assertThat(admin(s, "export").text()).contains("erased");
            s.cluster.start(node);
            Purges.await(s.cluster, s.app, EAST);
            assertOnlyKept(s, EAST);

            s.cluster.kill(node);
            s.world.disk(node).restore(old);
            s.cluster.start(node);
            Purges.await(s.cluster, s.app, EAST);
            assertOnlyKept(s, EAST);
          });
        });
  }

  @Test
  void anArchiveThatGarblesEveryReplicasUploadLosesNothing() {
    Scenario.play(
        -5,
        HEAP,
        s -> {
          post(s);
          delete(s);
          s.runMillis(3000);
          s.clients.excusing(() -> {
            s.cluster.archive.setState(SimObjectStore.State.GARBLES_WRITES);
            s.app.answer(EAST, Purges.START);
            s.runMillis(15_000);
            for (int node : s.east(Role.LOG)) {
              assertThat(s.world.disk(node).files()).anyMatch(file -> file.contains("upload-"));
              s.world.powerLoss(node);
            }
            s.cluster.archive.setState(SimObjectStore.State.UP);
            s.cluster.start(s.east(Role.LOG));
          });
          Purges.await(s.cluster, s.app, EAST);
          assertOnlyKept(s, EAST);
          assertThat(admin(s, "export").text()).contains(KEPT.stream().map(Purges::text).toList());
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {6, -6})
  void theLogsThatARefillHasSetAsideAreErasedToo(long seed) {
    Scenario.play(
        seed,
        HEAP,
        s -> {
          post(s);
          delete(s);
          s.runMillis(1000);
          for (int round = 0; round < 2; round++) {
            s.clients.losing(
                WEST,
                () -> {},
                () -> {
                  s.cluster.start(s.cluster.nodes(WEST));
                  s.cluster.refill(WEST);
                });
            assertThat(Purges.search(s.cluster, WEST).get(POSTS)).isNotEmpty();
            assertThat(s.world.disk(s.cluster.nodes(WEST, Role.LOG)[0]).files())
                .anyMatch(file -> file.startsWith("before-refill"));
            purge(s);
          }
          assertThat(s.app.feed(WEST, FEED)).hasSize(POSTS / 2).isEqualTo(s.app.feed(EAST, FEED));
        });
  }

  @Test
  void textsGoWithNoPurgeOnceDaysHavePassed() {
    Scenario.play(
        -7,
        HEAP,
        s -> {
          post(s);
          s.operator.reach("start", "moved");
          delete(s);
          s.clients.stop();
          skipToRound(s, 1, 2, 3);
          assertThat(admin(s, "export").text())
              .doesNotContain(Purges.text(1))
              .contains(Purges.text(2));
          assertThat(Purges.search(s.cluster, EAST)).containsKey(1);

          for (Role role : List.of(Role.LOG, Role.ROW)) {
            Arrays.stream(s.east(role))
                .forEach(node -> s.world.jumpClock(node, Duration.ofDays(13)));
          }
          skipToRound(s, 4);
          s.cluster.await(
              () -> {
                s.runMillis(5000);
                return KEPT.containsAll(Purges.search(s.cluster, EAST).keySet());
              },
              Duration.ofMinutes(10),
              () -> "left: " + Purges.search(s.cluster, EAST));
          assertOnlyKept(s, EAST);
        });
  }

  /** The nodes sleep until just before each of the gateways' routine rounds, to save time. */
  private static void skipToRound(Scenario s, int... rounds) {
    for (int round : rounds) {
      Arrays.stream(s.cluster.all()).forEach(s.world::pause);
      s.world.runFor(
          Duration.ofMinutes(20L * round).minusSeconds(8).minusNanos(s.cluster.diary.nanos()));
      Arrays.stream(s.cluster.all()).forEach(s.world::resume);
      s.runMillis(12_000);
    }
  }

  /** The archive is edited in place, so it does not go back with the disks. */
  @Test
  void pagesAndExportsGoOnAfterAllDisksHaveGoneBackBeforeTheDeletes() {
    Scenario.play(
        -8,
        HEAP,
        s -> {
          s.clients.stop();
          post(s);
          s.runMillis(3000);
          List<SimDisk.Snapshot> old =
              Arrays.stream(s.cluster.all())
                  .mapToObj(node -> s.world.disk(node).snapshot())
                  .toList();
          delete(s);
          purge(s);
          List<JsonNode> feed = s.app.feed(EAST, FEED);
          s.clients.excusing(() -> {
            s.cluster.kill(s.cluster.all());
            Arrays.stream(s.cluster.all())
                .forEach(node -> s.world.disk(node).restore(old.get(node)));
            s.cluster.start(s.cluster.all());
          });

          assertThat(s.app.feed(EAST, FEED)).containsAll(feed).hasSizeLessThan(POSTS);
          assertThat(s.app.get(EAST, FEED + "/1").status()).isEqualTo(410);
          assertThat(admin(s, "export").text()).contains("erased", Purges.text(POSTS));
          delete(s);
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, FEED)).isEqualTo(feed));
        });
  }
}
