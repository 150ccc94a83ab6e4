package feedshift.views.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A row comes out in order, however long it is and however many authors it has. */
class RowDraftTest {
  /** Reads each chunk as it is written. */
  private static final class Row implements CellSink {
    final Packing.Level level;
    final List<Map.Entry<FeedKey, Boolean>> entries = new ArrayList<>();
    final List<Integer> chunkSizes = new ArrayList<>();

    Row(Packing.Level level) {
      this.level = level;
    }

    @Override
    public void add(long row, long column, byte[] value, int offset, int length) {
      byte[] withSlack = new byte[length + 2 * Long.BYTES];
      System.arraycopy(value, offset, withSlack, 0, length);
      ByteReader cell = new ByteReader(withSlack, 0, length);
      chunkSizes.add(Chunk.count(cell));
      for (Chunk chunk = new Chunk().open(cell); chunk.next(); ) {
        entries.add(Map.entry(new FeedKey(chunk.time, chunk.id, chunk.author), chunk.isRemoval));
      }
    }

    @Override
    public Packing.Level packingOfValues() {
      return level;
    }
  }

  @Property(tries = 40)
  void anyRowComesOutInOrder(@ForAll long seed, @ForAll Packing.Level level) {
    Random random = new Random(seed);
    try (RowDraft draft = new RowDraft(Workspace.IN_MEMORY)) {
      for (int row = 0; row < 8; row++) {
        int authors = random.nextBoolean() ? 240 + random.nextInt(60) : 1 << random.nextInt(12);
        long span = 1L << random.nextInt(4, 44);
        int size = random.nextInt(40) == 0 ? 17_000 : random.nextInt(1 << random.nextInt(1, 12));
        TreeMap<FeedKey, Boolean> entries = new TreeMap<>();
        for (int i = 0; i < size; i++) {
          long author = Bytes.mix(random.nextInt(authors)) >>> 1;
          entries.put(
              new FeedKey(1 + random.nextLong(span), random.nextLong() >>> 1, author),
              row % 2 == 0 && random.nextBoolean());
        }
        List<FeedKey> arriving = new ArrayList<>(entries.keySet());
        Collections.shuffle(arriving, random);
        if (random.nextBoolean()) {
          arriving.sort(Comparator.comparingLong(FeedKey::author));
        }
        arriving.forEach(key -> draft.add(key.time(), key.id(), key.author(), 5, entries.get(key)));
        Row out = new Row(level);

        draft.write(row, out);

        assertThat(out.entries).isEqualTo(List.copyOf(entries.entrySet()));
      }
    }
  }

  @Example
  void aLeanRowIsOneChunkIfItCanBeAndElseBeginsWithAShortOne() {
    Map.of(511, List.of(511), 512, List.of(255, 257), 1300, List.of(255, 511, 511, 23))
        .forEach((size, expected) -> {
          Row drafted = new Row(Packing.Level.LEAN);
          Row streamed = new Row(Packing.Level.LEAN);
          RowWriter writer = new RowWriter().start(1, new Markers(), streamed);
          try (RowDraft draft = new RowDraft(Workspace.IN_MEMORY)) {
            for (int i = 0; i < size; i++) {
              draft.add(10_000 - i, i, i / 100, i, false);
              writer.add(10_000 - i, i, i / 100, i, false);
            }
            draft.write(1, drafted);
            writer.finish();
          }

          assertThat(drafted.chunkSizes).isEqualTo(expected);
          assertThat(streamed.chunkSizes).isEqualTo(expected);
          assertThat(streamed.entries).isEqualTo(drafted.entries);
        });
  }
}
