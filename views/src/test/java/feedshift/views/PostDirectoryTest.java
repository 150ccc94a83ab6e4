package feedshift.views;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.DiskFile;
import feedshift.simhost.SimDisk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PostDirectoryTest {
  private static final long TIME = 1_700_000_000_000L;

  @Test
  void repeatedDeletesOfOnePostTakeOneRecordForEachStream() {
    PostDirectory directory = PostDirectory.inMemory(2);
    Headers headers = new Headers();
    for (int offset = 0; offset < 100_000; offset++) {
      headers.add(header(7, offset > 0, 0, offset));
      headers.add(header(7, true, 1, offset));
    }
    for (int replay = 0; replay < 2; replay++) {
      IntArrayList ordinals = new IntArrayList();
      directory.learn(headers.toArray(), ordinals);
      assertThat(ordinals.toIntArray()).containsExactly(0, 1, 2);
      assertThat(directory.shown(ordinals, new long[] {1, 0})).isZero();
      assertThat(directory.shown(ordinals, new long[] {2, 0})).isEqualTo(PostDirectory.NO_POST);
      assertThat(directory.shown(ordinals, new long[] {1, 1})).isEqualTo(PostDirectory.NO_POST);
    }
  }

  @Test
  void recordsReadBackFromMappingsOfSeveralPages() {
    int posts = 300_000;
    DiskFile file = new SimDisk().open("directory");
    Headers headers = new Headers();
    for (int post = 0; post < posts; post++) {
      headers.add(header(Long.MAX_VALUE - post, false, 0, post));
    }
    PostDirectory written = PostDirectory.open(1, file, 0);
    written.learn(headers.toArray(), new IntArrayList());

    for (PostDirectory directory : List.of(written, PostDirectory.open(1, file, 0))) {
      assertThat(directory.size()).isEqualTo(posts);
      assertThat(
              IntStream.range(0, posts)
                  .filter(post -> directory.read(post, new Header()).id != Long.MAX_VALUE - post))
          .isEmpty();
    }
  }

  /** A mapped read of such a sector stops the node, so its next start has to get past it. */
  @Test
  void anUnreadableSectorEndsTheFileLikeADamagedRecord() {
    DiskFile file = new SimDisk().open("directory");
    Headers headers = new Headers();
    for (int post = 0; post < 40_000; post++) {
      headers.add(header(post, false, 0, post));
    }
    PostDirectory.open(1, file, 0).learn(headers.toArray(), new IntArrayList());
    DiskFile failing =
        (DiskFile)
            Proxy.newProxyInstance(
                DiskFile.class.getClassLoader(),
                new Class<?>[] {DiskFile.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("read") && (long) arguments[0] > 1000) {
                    throw new UncheckedIOException(new IOException("Input/output error"));
                  }
                  return method.invoke(file, arguments);
                });

    PostDirectory reopened = PostDirectory.open(1, failing, 0);
    assertThat(reopened.size()).isEqualTo(1 << 14);
    reopened.learn(headers.toArray(), new IntArrayList());
    assertThat(PostDirectory.open(1, file, 0).read(39_999, new Header()).id).isEqualTo(39_999);
  }

  @Test
  void findsEveryAuthorsPostsAndDeletesAfterItsTablesHaveGrown() {
    int authors = 115_000;
    int posts = 8 * authors;
    PostDirectory directory = PostDirectory.inMemory(1);
    Headers headers = new Headers();
    for (int offset = 0; offset < posts + authors; offset++) {
      // The last round deletes the first round's posts.
      Header header = header(offset % posts, offset >= posts, 0, offset);
      header.author = offset % authors;
      headers.add(header);
    }
    directory.learn(headers.toArray(), new IntArrayList());

    PostDirectory.Moment end = directory.at(new long[] {posts + authors});
    for (int author = 0; author < authors; author++) {
      LongArrayList keys = new LongArrayList();
      directory.shownPosts(author, end, 0, keys);
      int first = author;
      assertThat(keys.longStream().sorted().toArray())
          .isEqualTo(
              IntStream.range(1, 8)
                  .mapToLong(round -> SortKey.of(TIME, first + round * authors))
                  .toArray());
    }
    assertThat(directory.indexBytes() / directory.size()).isBetween(24L, 29L);
  }

  @Test
  void aPostIsShownFromItsOwnPlaceInTheLogUntilAnyDeleteOfIt() {
    PostDirectory directory = PostDirectory.inMemory(2);
    Headers headers = new Headers();
    headers.add(header(7, false, 0, 0));
    headers.add(header(7, true, 1, 0));
    headers.add(header(8, true, 1, 1)); // ahead of its post
    headers.add(header(8, false, 0, 1));
    directory.learn(headers.toArray(), new IntArrayList());

    assertThat(shownAt(directory, 0, 2)).isEmpty();
    assertThat(shownAt(directory, 1, 0)).containsExactly(0);
    assertThat(shownAt(directory, 2, 0)).containsExactly(0, 3);
    assertThat(shownAt(directory, 2, 1)).containsExactly(3);
    assertThat(shownAt(directory, 2, 2)).isEmpty();
  }

  private static int[] shownAt(PostDirectory directory, long... positions) {
    LongArrayList keys = new LongArrayList();
    directory.shownPosts(0, directory.at(positions), 0, keys);
    return keys.longStream().mapToInt(SortKey::ordinal).sorted().toArray();
  }

  private static Header header(long id, boolean delete, int stream, long offset) {
    Header header = new Header();
    header.id = id;
    header.time = TIME;
    header.delete = delete;
    header.stream = stream;
    header.offset = offset;
    return header;
  }
}
