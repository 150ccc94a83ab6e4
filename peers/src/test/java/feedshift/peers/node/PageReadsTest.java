package feedshift.peers.node;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi.FeedQuery;
import feedshift.core.api.StoreApi.FeedRow;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.RestaurantTag;
import feedshift.peers.node.PageFile.Entry;
import feedshift.peers.node.PageFile.Page;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark's check of feeds, against a stand-in for a node that is short of memory. */
class PageReadsTest {
  private static final int PAGES = 100;
  private static final Sharding SHARDING = new Sharding(2, 1);

  @TempDir Path folder;

  @Test
  void aRowThatRefersToSomeOfItsPostsIsRight() {
    PageReads reads = readWithBoundary(FeedKey::time);

    assertThat(reads.checked).hasValue(PAGES);
    assertThat(reads.wrong).hasValue(0);
  }

  @Test
  void aReferenceThatMissesAPostIsWrong() {
    assertThat(readWithBoundary(key -> key.time() - 1).wrong).hasValueGreaterThan(PAGES / 2);
  }

  private PageReads readWithBoundary(ToLongFunction<FeedKey> boundary) {
    PageFile pages = new PageFile(Data.of(folder, 7, 0.001, 1), Data.BUILT_SECOND, PAGES);
    Node node = Node.unplaced("list", Dc.EAST, List.of(Role.LIST), 1, 128);
    PageReads reads =
        new PageReads(
            List.of(new ReferringNode(pages, boundary)),
            SHARDING,
            new Part(Role.LIST, node, new int[] {0}, 1, 1, 1));
    reads.read(pages, 0, PAGES, new Cut(1, new long[0], new int[] {1, 1}), 1e9);
    return reads;
  }

  /** Answers each page in turn, with a reference in the place of its first author's posts. */
  private static final class ReferringNode implements Loop {
    private final PageFile pages;
    private final ToLongFunction<FeedKey> boundary;
    private int next;

    ReferringNode(PageFile pages, ToLongFunction<FeedKey> boundary) {
      this.pages = pages;
      this.boundary = boundary;
    }

    @Override
    public <Q, R> void call(
        int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply) {
      Page page = pages.get(next++);
      assertThat(((FeedQuery) request).subject()).isEqualTo(page.reader());
      @SuppressWarnings("unchecked") // a node without content is only asked for feeds
      R row = (R) rowOf(page.entries());
      reply.answered(row);
    }

    private FeedRow rowOf(List<Entry> all) {
      if (all.isEmpty()) {
        return new FeedRow(1, new long[0], new long[0]);
      }
      FeedKey first = all.getFirst().key();
      List<Entry> stored = all.stream().filter(it -> it.key().author() != first.author()).toList();
      long[] entries = new long[stored.size() * FeedEntries.WIDTH];
      for (int i = 0; i < stored.size(); i++) {
        FeedKey key = stored.get(i).key();
        int tag = RestaurantTag.of(stored.get(i).restaurant(), SHARDING);
        FeedEntries.set(entries, i, key.time(), key.id(), key.author(), tag);
      }
      return new FeedRow(1, entries, new long[] {first.author(), boundary.applyAsLong(first)});
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q> void send(int node, Method<Q, ?> method, Q request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <Q, R> void transfer(
        Lane lane, int node, Method<Q, R> method, Q request, Duration patience, Reply<R> reply) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void keepWarm(Lane lane, int node) {
      throw new UnsupportedOperationException();
    }
  }
}
