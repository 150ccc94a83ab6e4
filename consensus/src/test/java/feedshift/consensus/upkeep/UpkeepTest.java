package feedshift.consensus.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import feedshift.consensus.TestGroup;
import feedshift.consensus.group.Group;
import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.SmallFile;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpkeepTest {
  @Test
  void fullSegmentsAreClosedWhenNobodyReadsThem() {
    Set<DiskFile> files = new HashSet<>();
    SimDisk disk = new SimDisk();
    InvocationHandler noteOpens =
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          if (result instanceof DiskFile file) {
            files.add(file);
          }
          return result;
        };
    Disk watched =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, noteOpens);
    SegmentLog log = new SegmentLog(watched, 1 << 20, _ -> {});
    log.settle();
    append(log, 10);
    for (int round = 0; round < 2; round++) {
      assertThat(log.entries(1, 10)).hasSize(10);
      log.releaseIdle();
      assertThat(files).filteredOn(UpkeepTest::isOpen).hasSize(10);
      log.releaseIdle();
      assertThat(files).filteredOn(UpkeepTest::isOpen).hasSize(1);
    }
  }

  private static boolean isOpen(DiskFile file) {
    return catchThrowable(file::size) == null;
  }

  @Test
  void aScrubGoesOnWhereARestartLeftItAndEndsThoughTheLogGrows() {
    SimWorld world = new SimWorld(1);
    SimDisk disk = world.disk(0);
    SmallFile<Scrub.Pass> saved = new SmallFile<>(disk, "scrub", 1, Codec.of(Scrub.Pass.class));
    SegmentLog[] log = new SegmentLog[1];
    Runnable boot =
        () ->
            world.boot(
                0,
                host -> {
                  log[0] = new SegmentLog(disk, 8 << 20, _ -> {});
                  log[0].settle();
                  Group group = new Group(7, TestGroup.MEMBERS, host, host.newLoop("raft"));
                  Upkeep upkeep = new Upkeep(group, log[0], disk, new Retention.Local(), _ -> {});
                  group.loop().execute(upkeep::start);
                });
    boot.run();
    world.runFor(Duration.ofSeconds(1));
    append(log[0], 80);
    world.runFor(Scrub.FIRST_DELAY.plusSeconds(10));
    assertThat(saved.read().next()).isBetween(2L, 11L);
    world.runFor(Duration.ofSeconds(60));
    assertThat(saved.read().next()).isBetween(55L, 65L);

    world.kill(0);
    boot.run();
    world.runFor(Duration.ofSeconds(1));
    append(log[0], 40);
    world.runFor(Scrub.FIRST_DELAY.plusSeconds(30));
    assertThat(saved.read()).isEqualTo(new Scrub.Pass(81, 80));
  }

  private static void append(SegmentLog log, int count) {
    for (int i = 0; i < count; i++) {
      long index = log.last().index() + 1;
      log.append(List.of(new Entry(index, 1, index, new byte[1 << 20])));
    }
    log.sync();
  }

  @Test
  void theScrubOfAnyLogRestsForUnderADay() {
    for (long mebibytes = 1; mebibytes < 1L << 26; mebibytes *= 3) {
      assertThat(Scrub.restFor(mebibytes << 20, Duration.ofDays(1)).multipliedBy(mebibytes))
          .isLessThanOrEqualTo(Duration.ofHours(12));
    }
  }
}
