package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ShipApi;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An empty row copy comes from a sibling's files, under traffic whose history is checked. */
class ShippingTest {
  private static final long HEAP = 256 << 10;
  private static final int SHARDS = 4;
  private static final int POSTS = 400;
  private static final String COPIED = "shard \\d+: copied in";
  private static final String REPLAYED = "replaying \\d+ shards from event 0 ";

  /** What happens while a shard's files are on their way. */
  enum Accident {
    LENDER_DIES,
    LENDER_RESTARTS,
    LENDER_GETS_AN_OLD_DISK,
    LENDER_IS_CUT_OFF,
    BORROWER_IS_CUT_OFF,
    BORROWER_FREEZES,
    BORROWER_LOSES_POWER,
    BORROWERS_DISK_FILLS
  }

  @Test
  void aReplacedNodeReadsNoneOfTheLogsPast() {
    play(
        1,
        run -> {
          run.wipe();
          run.awaitRepair();
          assertThat(run.lines(COPIED)).isEqualTo(SHARDS);
          assertThat(run.lines(REPLAYED)).isZero();
          assertThat(run.disk(run.borrower).files()).noneMatch(file -> file.endsWith("origins"));

          // Only the new copies are left to answer the checked reads.
          run.s.clients.excusing(() -> {
            run.s.cluster.kill(run.siblings);
            assertThat(run.s.app.feed(EAST, "/v1/restaurants/" + App.RESTAURANT + "/feed"))
                .hasSize(POSTS);
            run.s.cluster.start(run.siblings);
          });
        });
  }

  @Test
  void siblingsThatWereSavedEmptySaveTheirEventsBeforeTheyLend() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    Operator operator = new Operator(cluster);
    operator.reach("start", "moved");
    operator.reach("finish", "finished");
    App app = new App(cluster);
    app.save(EAST, app.photo(Scenario.AUTHOR, 1));
    world.runFor(Duration.ofSeconds(1));
    int diaryStart = cluster.diary.text().length();

    int borrower = cluster.nodes(EAST, Role.ROW)[0];
    cluster.kill(borrower);
    world.disk(borrower).wipe();
    cluster.start(borrower);
    cluster.awaitReady(Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(10));

    assertThat(cluster.diary.text().substring(diaryStart))
        .containsPattern(COPIED)
        .doesNotContain("gets no sibling's files");
  }

  @Test
  void aDamagedCopyIsTheOnlyOneCopied() {
    play(
        2,
        run -> {
          run.s.clients.excuseFailover();
          run.s.cluster.kill(run.borrower);
          run.disk(run.borrower).damage("rows/shard-1/manifest", 10, 1);
          run.s.cluster.start(run.borrower);
          run.awaitRepair();
          assertThat(run.lines(COPIED)).isOne();
          assertThat(run.lines(REPLAYED)).isZero();
        });
  }

  @ParameterizedTest
  @EnumSource
  void anAccidentInMidTransferCostsNoReplay(Accident accident) {
    play(
        3,
        run -> {
          SimDisk.Snapshot[] old = new SimDisk.Snapshot[run.s.cluster.all().length];
          Arrays.stream(run.siblings).forEach(node -> old[node] = run.disk(node).snapshot());
          run.s.clients.excusing(() -> {
            run.wipe();
            int lender = run.awaitPieces(10);
            switch (accident) {
              case LENDER_DIES -> run.s.cluster.kill(lender);
              case LENDER_RESTARTS, LENDER_GETS_AN_OLD_DISK -> {
                run.s.cluster.kill(lender);
                if (accident == Accident.LENDER_GETS_AN_OLD_DISK) {
                  run.disk(lender).restore(old[lender]);
                }
                run.s.cluster.start(lender);
              }
              case LENDER_IS_CUT_OFF -> run.s.world.cut(lender, run.borrower);
              case BORROWER_IS_CUT_OFF -> {
                run.s.world.partition(
                    new int[] {run.borrower},
                    Arrays.stream(run.s.cluster.all())
                        .filter(node -> node != run.borrower)
                        .toArray());
                run.s.runMillis(20_000);
                run.s.world.heal();
              }
              case BORROWER_FREEZES -> {
                run.s.world.pause(run.borrower);
                run.s.runMillis(20_000);
                run.s.world.resume(run.borrower);
              }
              case BORROWER_LOSES_POWER -> {
                run.s.world.powerLoss(run.borrower);
                run.s.cluster.start(run.borrower);
              }
              case BORROWERS_DISK_FILLS -> {
                run.disk(run.borrower).setCapacity(run.disk(run.borrower).usedBytes());
                run.s.runMillis(15_000);
                assertThat(run.s.operator.shard(EAST, 3).get("detail").asString())
                    .contains("disk is short");
                run.disk(run.borrower).setCapacity(1L << 40);
              }
            }
            run.awaitCopies();
            run.s.world.heal();
            run.s.cluster.start(lender);
          });
          run.awaitRepair();
          assertThat(run.lines(REPLAYED)).isZero();
        });
  }

  @Test
  void aLenderKeepsTheFilesThatItMergesAwayUntilTheyHaveArrived() {
    play(
        4,
        run -> {
          run.wipe();
          int lender = run.awaitPieces(1);
          run.narrowTheLinks(3000);
          List<String> lent = run.rowFiles(lender, 0);
          run.writeUntilMerged();
          assertThat(run.lines(COPIED)).isZero();
          assertThat(run.rowFiles(lender, 0)).containsAll(lent);

          run.narrowTheLinks(1L << 30);
          run.awaitRepair();
          assertThat(run.lines("has failed") + run.lines(REPLAYED)).isZero();
          assertThat(run.rowFiles(lender, 0)).doesNotContain(lent.getLast());
        });
  }

  @Test
  void aLendersDamagedBlockIsFoundAndNeverServed() {
    play(
        5,
        run ->
            run.s.clients.excusing(() -> {
              SimDisk disk = run.disk(run.siblings[0]);
              String file =
                  run.rowFiles(run.siblings[0], 0).stream()
                      .max(Comparator.comparingLong(disk::size))
                      .orElseThrow();
              run.wipe();
              run.awaitPieces(1);
              disk.damage(file, disk.size(file) / 2, 1);
              run.awaitRepair();
              assertThat(run.lines("shard 0: copied in")).isGreaterThan(1);
              assertThat(run.lines("a block fails its checksum")).isPositive();
            }));
  }

  @Test
  void siblingsOfAnEarlierReleaseLeadToTheLog() {
    play(
        6,
        run -> {
          Arrays.stream(run.siblings).forEach(node -> run.s.world.withdraw(node, ShipApi.LEND));
          run.wipe();
          run.awaitRepair();
          assertThat(run.lines(COPIED)).isZero();
          assertThat(run.lines("gets no sibling's files")).isEqualTo(SHARDS);
          assertThat(run.lines(REPLAYED)).isOne();
        });
  }

  @Test
  void aCopyThatOnlyItsSourceHasSeenRemembersThatAcrossARestart() {
    play(
        7,
        run -> {
          run.s.clients.excusing(() -> {
            run.s.cluster.kill(run.siblings[0]);
            run.wipe();
            run.awaitCopies();
            run.s.world.powerLoss(run.borrower);
            run.s.cluster.start(run.borrower);
            run.s.runMillis(3000);
            assertThat(run.disk(run.borrower).files())
                .filteredOn(file -> file.endsWith("origins"))
                .hasSize(SHARDS);
            run.s.cluster.start(run.siblings[0]);
          });
          run.awaitRepair();
          assertThat(run.disk(run.borrower).files()).noneMatch(file -> file.endsWith("origins"));
        });
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("feedshift.shipping.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void copyingSurvivesRandomFaultsAndCommands(long seed) {
    play(
        seed,
        run -> {
          Random random = new Random(seed);
          Nemesis nemesis = new Nemesis(run.s.cluster, run.s.operator::someState);
          run.narrowTheLinks(100_000 << random.nextInt(3));
          if (random.nextInt(3) == 0) {
            run.s.operator.startMeddling();
          }
          run.s.clients.excusing(() -> {
            run.wipe();
            nemesis.start();
            run.s.runMillis(random.nextInt(1000, 6000));
            nemesis.stop();
          });
          run.s.operator.stopMeddling();
          run.s.operator.reach("resume");
          run.s.operator.reach("start");
          run.s.operator.reach("cutover", "moved", "finished");
          run.awaitRepair();
        });
  }

  private static void play(long seed, Consumer<Run> script) {
    Scenario.play(seed, HEAP, s -> script.accept(new Run(s)));
  }

  /** A finished move in the east, whose first row node is about to need its siblings. */
  private static final class Run {
    final Scenario s;
    final int borrower;
    final int[] siblings;
    private final int diaryStart;
    private int pieces;
    private int lender;

    Run(Scenario s) {
      this.s = s;
      int[] rows = s.east(Role.ROW);
      borrower = rows[0];
      siblings = Arrays.copyOfRange(rows, 1, rows.length);
      s.app.save(
          EAST,
          App.each(0, POSTS, id -> s.app.review(Scenario.CROWD + id % 20, id, "x".repeat(1000))));
      s.operator.command(EAST, "start");
      s.operator.awaitAll(EAST, "moved");
      s.operator.command(EAST, "finish");
      s.operator.awaitAll(EAST, "finished");
      diaryStart = s.cluster.diary.text().length();
      s.world.setTap((from, to, method, _) -> {
        if (from == borrower && method.equals(ShipApi.PIECE.name())) {
          pieces++;
          lender = to;
        }
      });
    }

    SimDisk disk(int node) {
      return s.world.disk(node);
    }

    List<String> rowFiles(int node, int shard) {
      return disk(node).files().stream()
          .filter(file -> file.matches("rows/shard-" + shard + "/\\d+\\.rows"))
          .toList();
    }

    void wipe() {
      s.clients.excuseFailover();
      s.cluster.kill(borrower);
      disk(borrower).wipe();
      s.cluster.start(borrower);
    }

    void narrowTheLinks(long bytesPerSecond) {
      s.world.setBandwidth(siblings, new int[] {borrower}, bytesPerSecond, Duration.ofMillis(100));
    }

    /** Each write is a file or more of shard 0, which keeps seven. */
    void writeUntilMerged() {
      long author = s.userIn(0);
      for (int write = 1; write <= 16; write++) {
        s.app.save(
            EAST, App.each(1000L * write, 3, id -> s.app.review(author, id, "y".repeat(10_000))));
        s.runMillis(200);
      }
    }

    /** Returns the node that was asked for the last of them. */
    int awaitPieces(int count) {
      s.world.runUntil(() -> pieces >= count, Duration.ofSeconds(10));
      return lender;
    }

    void awaitCopies() {
      s.cluster.await(
          () -> lines(COPIED) >= SHARDS && s.cluster.isReady(borrower),
          Duration.ofSeconds(30),
          () -> "the borrower lacks copies");
    }

    void awaitRepair() {
      s.runMillis(500);
      s.cluster.awaitReady(Duration.ofSeconds(30));
      s.operator.verify(EAST);
      s.runMillis(500);
      assertThat(disk(borrower).files()).noneMatch(file -> file.contains("incoming"));
    }

    long lines(String pattern) {
      return Pattern.compile(pattern)
          .matcher(s.cluster.diary.text().substring(diaryStart))
          .results()
          .count();
    }
  }
}
