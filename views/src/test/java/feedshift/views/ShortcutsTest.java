package feedshift.views;

import static org.junit.jupiter.api.Assertions.assertEquals;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The guesses that spare header reads never change an answer. */
class ShortcutsTest {
  @Test
  void aSearchFindsEveryPlaceFromEveryGuess() {
    for (int place = 3; place <= 40; place++) {
      int wanted = place;
      for (int guess = 3; guess <= 40; guess++) {
        assertEquals(place, Search.around(3, 40, guess, i -> i < wanted));
      }
    }
  }

  @Test
  void anUnfollowsRemovalsMeetTheirEntriesWithoutASearch() {
    int posts = 100_000;
    int[] comparisons = {0};
    IntArrayList kept = new IntArrayList();
    new FeedMerger(
            (a, b) -> {
              comparisons[0]++;
              return Integer.compare(b, a);
            })
        .merge(
            1,
            List.of(
                part(IntStream.iterate(posts, i -> i >= 0, i -> i - 1)),
                part(IntStream.iterate(posts, i -> i > 0, i -> i - 1).map(FeedCells::removalOf))),
            (_, _, cell, offset, length) ->
                FeedCells.read(new ByteReader(cell, offset, length), kept));
    assertEquals(IntArrayList.of(0), kept);
    assertEquals(1, comparisons[0]);
  }

  private static Table.RowPart part(IntStream entries) {
    ByteWriter cell = new ByteWriter();
    entries.forEach(cell::putInt);
    return new Table.RowPart() {
      @Override
      public ByteReader value() {
        return new ByteReader(cell.toArray());
      }

      @Override
      public boolean next() {
        return false;
      }
    };
  }

  @Test
  void showsOnlyPostsInsideThePositionsOnBothSidesOfAMilestone() {
    PostDirectory directory = PostDirectory.inMemory(2);
    Headers headers = new Headers();
    for (int i = 0; i < 20_000; i++) {
      Header header = new Header();
      header.id = i;
      header.stream = i % 2;
      header.offset = i / 2;
      headers.add(header);
    }
    directory.learn(headers.toArray(), new IntArrayList());
    for (long first : new long[] {0, 2047, 2048, 2049, 9000, 10_000}) {
      for (long second : new long[] {0, 2047, 2048, 4096, 10_000}) {
        LongArrayList shown = new LongArrayList();
        directory.shownPosts(0, directory.at(new long[] {first, second}), 0, shown);
        assertEquals(first + second, shown.size());
      }
    }
  }
}
