package feedshift.store.space;

import feedshift.core.api.ControlApi;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import feedshift.core.sizing.ListBudget;
import feedshift.liststore.ListStore;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ListStorage;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which spare copies of its partner's shards a list node holds. Control's plan only offers
 * them. They take memory that nothing else needs, so a list store holds as much data with them as
 * without. While its partner is away, a spare answers reads, and may use the overflow too. See
 * journal/spare-list-copies.md.
 */
public final class SpareCopies {
  private static final Logger LOG = LoggerFactory.getLogger(SpareCopies.class);

  /** A size can be misjudged, so the wait after a drop doubles each time, up to half an hour. */
  private static final long WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int MOST_DOUBLINGS = 6;

  private final StoreNode node;
  private final Copies copies;
  private final Sharding sharding;
  private final long roomBytes;
  private final BitSet held = new BitSet();

  /** By shard, what its spare took when it was last dropped. */
  private final long[] droppedBytes;

  private int drops;
  private long retryAt;

  public SpareCopies(StoreNode node, Copies copies) {
    this.node = node;
    this.copies = copies;
    Layout layout = node.layout();
    sharding = layout.sharding();
    roomBytes = node.role() == Role.LIST ? ListStorage.budget(node.host(), layout).roomBytes() : 0;
    droppedBytes = new long[sharding.count()];
  }

  /** Takes what control has just said. */
  public void follow(ControlApi.@Nullable Spares named) {
    node.spares().follow(named);
  }

  /** Those of the plan's shards that the node is to hold now. */
  public BitSet choose(BitSet planned) {
    BitSet own = new BitSet();
    planned.stream().filter(shard -> !node.isSpare(shard)).forEach(own::set);
    held.and(planned);
    if (!own.equals(planned)) {
      dropWhileShort();
      if (own.stream().allMatch(this::isLive) && !isSomeCopyWaiting()) {
        takeWhileThereIsRoom(planned, own);
      }
    }
    own.or(held);
    return own;
  }

  private void dropWhileShort() {
    long used = ListRoom.liveBytes(copies.ofNode());
    boolean isWaiting = isSomeCopyWaiting();
    if (held.isEmpty() || (!isWaiting && used <= mostBytes(0))) {
      return;
    }
    List<Integer> inOrder =
        held.stream()
            .boxed()
            .sorted(Comparator.comparing(this::answersAlone).thenComparingLong(it -> -bytesOf(it)))
            .toList();
    int before = held.cardinality();
    for (int shard : inOrder) {
      boolean mustGo =
          answersAlone(shard)
              ? used > mostBytes(overflowLimitBytes(shard)) || isServingCopyWaiting()
              : used > mostBytes(0) || isWaiting;
      if (mustGo) {
        LOG.warn("the spare copy of shard {} is dropped, since memory is short", shard);
        long bytes = bytesOf(shard);
        droppedBytes[shard] = bytes;
        used -= bytes;
        held.clear(shard);
      }
    }
    if (held.cardinality() < before) {
      retryAt = node.host().nanoTime() + (WAIT_NANOS << Math.min(drops++, MOST_DOUBLINGS));
    }
  }

  /** Control counts no spare, so each must go before it could cause a refusal of writes. */
  private double mostBytes(long overflowBytes) {
    return ListBudget.MOST_FULLNESS_WITH_SPARES * roomBytes + overflowBytes;
  }

  private boolean answersAlone(int shard) {
    return isLive(shard) && node.spares().isAlone(shard);
  }

  private long overflowLimitBytes(int shard) {
    return ((ListStore) Objects.requireNonNull(copies.get(shard)).store)
        .pages()
        .overflowLimitBytes();
  }

  /** One that has been emptied may serve nothing, and then its wait is no reason to fail reads. */
  private boolean isServingCopyWaiting() {
    return copies.ofNode().anyMatch(copy -> copy.isLive && copy.failures > 0);
  }

  private void takeWhileThereIsRoom(BitSet planned, BitSet own) {
    int[] offered = planned.stream().filter(it -> !own.get(it) && !held.get(it)).toArray();
    if (offered.length == 0 || (drops > 0 && node.host().nanoTime() - retryAt < 0)) {
      return;
    }
    // Those that are being built count with what they will take.
    long expected =
        IntStream.concat(own.stream(), held.stream())
            .mapToLong(shard -> isLive(shard) ? bytesOf(shard) : expectedBytes(shard, own))
            .sum();
    for (int shard : offered) {
      long bytes = expectedBytes(shard, own);
      if (expected + bytes <= mostBytes(0)) {
        expected += bytes;
        held.set(shard);
      }
    }
  }

  /** Users are spread evenly, so the node's own shards of the same kind are a fair guess. */
  private long expectedBytes(int shard, BitSet own) {
    double usual =
        own.stream()
            .filter(other -> sharding.kindOf(other) == sharding.kindOf(shard))
            .mapToLong(this::bytesOf)
            .average()
            .orElse(0);
    return Math.max(Math.max((long) usual, droppedBytes[shard]), bytesOf(shard));
  }

  /** With its optional views. */
  private long bytesOf(int shard) {
    return ListRoom.liveBytes(copies.ofShard(shard));
  }

  private boolean isLive(int shard) {
    ShardReplica copy = copies.get(shard);
    return copy != null && copy.isLive;
  }

  /** Whether a copy has lacked memory, and waits to try again. */
  private boolean isSomeCopyWaiting() {
    return copies.ofNode().anyMatch(copy -> copy.failures > 0);
  }
}
