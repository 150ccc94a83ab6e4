package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GarbageTest {
  private static final int POSTS = 10_000;
  private static final Table TABLE =
      new Table(
          0,
          "posts",
          false,
          (Table.CellMerger)
              (_, newer, out) -> out.put(newer.array(), newer.position(), newer.remaining()));

  private final SimWorld world = new SimWorld(1);
  private final RowStore store =
      RowStore.open(
          world.host(0),
          world.disk(0),
          List.of(TABLE),
          new RowStore.Options(1 << 20, Duration.ofSeconds(30), () -> Pacer.NONE, _ -> {}));

  private void write(int from, int to, int length) {
    try (RunBuilder run = store.newRun((long) (to - from) * length, Pacer.NONE)) {
      CellSink cells = run.table(TABLE);
      LongStream.range(from, to)
          .map(post -> Bytes.mix(post) >>> 1)
          .sorted()
          .forEach(row -> cells.add(row, 0, new byte[length], 0, length));
      store.append(run.finish(), new byte[0]);
    }
    store.forgetBefore(store.version());
    world.runFor(Duration.ofMinutes(6));
  }

  @Test
  void deletesFreeTheirSpaceThoughNoMoreIsWritten() {
    write(0, POSTS, 600);
    long full = world.disk(0).usedBytes();
    write(0, POSTS / 2, 0);
    assertThat(world.disk(0).usedBytes()).isBetween(full / 2, full * 55 / 100);
  }

  @Test
  void newDataAndAFewDeletesRewriteNothing() {
    write(0, POSTS, 600);
    write(POSTS, 2 * POSTS, 600);
    write(0, POSTS / 10, 0);
    assertThat(world.disk(0).files()).contains("0.rows", "1.rows");
  }
}
