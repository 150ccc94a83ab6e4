package feedshift.views.counters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.engine.Cells;
import feedshift.engine.MemoryRun;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Disk;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.Slice;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.SecondThread;
import feedshift.views.sort.Workspace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays the second thread, and chooses when that takes its tasks. */
class CountersOnTwoThreadsTest {
  private static final Sharding SHARDING = new Sharding(2, 1);
  private static final List<EventType> TYPES =
      List.of(EventType.LIKE, EventType.UNLIKE, EventType.FOLLOW, EventType.CHECKIN);

  private final SimWorld world = new SimWorld(1);
  private final Disk folder = world.host(0).disk();
  private final Random random = new Random(1);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final CounterAdvance advance =
      new CounterAdvance(
          SHARDING,
          new Workspace(16 << 10, new Scratch(folder), Pacer.NONE),
          new SecondThread(tasks::add, Pacer.NONE));

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 1})
  void theSumsAreTheSameHoweverLateTheSecondThreadRuns(double chanceToRun) {
    try (advance;
        CounterAdvance alone = new CounterAdvance(SHARDING, Workspace.IN_MEMORY)) {
      for (int chunk = 0; chunk < 200; chunk++) {
        Slice slice = nextSlice();
        alone.add(slice);
        advance.add(slice);
        runTasks(chanceToRun);
      }
      advance.prepareToWrite();
      assertThat(tasks).isNotEmpty();
      runTasks(chanceToRun);

      assertThat(cellsOf(advance)).hasSizeGreaterThan(1000).isEqualTo(cellsOf(alone));
    }
    assertThat(folder.list()).isEmpty();
  }

  @Test
  void aSpillThatFailsOnTheSecondThreadFailsTheBuild() {
    addUntilASpill();
    world.disk(0).setCapacity(world.disk(0).usedBytes());
    runTasks(1);
    world.disk(0).setCapacity(1L << 40);

    assertThatThrownBy(() -> cellsOf(advance)).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aSpillThatHasNotBegunAtTheCloseLeavesNoFile() {
    addUntilASpill();
    advance.close();
    runTasks(1);

    assertThat(folder.list()).isEmpty();
  }

  private void addUntilASpill() {
    while (tasks.isEmpty()) {
      advance.add(nextSlice());
    }
  }

  private void runTasks(double chance) {
    while (!tasks.isEmpty() && random.nextDouble() < chance) {
      tasks.remove().run();
    }
  }

  private Slice nextSlice() {
    ChangeWriter writer =
        new ChangeWriter(
            SHARDING,
            List.of(Long2ObjectMaps.emptyMap(), Long2ObjectMaps.emptyMap()),
            new Place(0, 0),
            new Place(100, 0));
    for (int offset = 0; offset < 100; offset++) {
      EventType type = TYPES.get(random.nextInt(TYPES.size()));
      long subject = random.nextInt(random.nextBoolean() ? 2 : 500);
      long post = type.namesPost() ? random.nextInt(3) : 0;
      ByteWriter bytes = new ByteWriter();
      new Event(
              500 + random.nextInt(500),
              offset,
              1_700_000_000_000L,
              type,
              subject,
              post,
              0,
              null,
              null)
          .write(bytes);
      writer.add(new EventView().wrap(bytes.array(), 0, bytes.size()), Dc.EAST, offset, true);
    }
    return new Slice(writer.finish().shards()[1]);
  }

  private static List<String> cellsOf(CounterAdvance counters) {
    List<String> found = new ArrayList<>();
    try (RunBuilder builder = MemoryRun.builder()) {
      counters.write(builder);
      Run run = builder.finish();
      for (Table table : CounterTables.ALL) {
        for (Cells cells = run.cells(table); cells.next(); ) {
          ByteReader value = cells.value();
          String bytes =
              HexFormat.of()
                  .formatHex(value.array(), value.position(), value.position() + value.remaining());
          found.add("%s %d/%d: %s".formatted(table.name(), cells.row(), cells.column(), bytes));
        }
      }
    }
    return found;
  }
}
