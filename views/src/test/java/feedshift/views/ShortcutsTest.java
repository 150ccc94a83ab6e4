package feedshift.views;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
