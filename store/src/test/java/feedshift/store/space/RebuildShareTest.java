package feedshift.store.space;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Sharding;
import feedshift.core.sizing.ListBudget;
import feedshift.simhost.SimWorld;
import feedshift.store.apply.ViewsRig;
import feedshift.store.copies.ShardReplica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebuildShareTest {
  private static final int SHARDS = 4;
  private static final ListBudget BUDGET = new ListBudget(200 << 20);

  @Test
  void aFullNodesCopiesMayTakeTheirFormerSizes() {
    long former = BUDGET.roomBytes() / SHARDS;

    assertThat(firstShare(former, true).mostBytes()).isEqualTo(former);
  }

  @Test
  void formerSizesThatNoLongerFitAreScaledDownForAll() {
    RebuildShare share = firstShare(2 * BUDGET.roomBytes() / SHARDS, true);
    assertThat(SHARDS * share.mostBytes())
        .isBetween(BUDGET.roomBytes() / 2, BUDGET.roomBytes() * 85 / 100);
    assertThat(share.aimBytes()).isLessThan(share.mostBytes());
  }

  @Test
  void aRollbackIsNotPromisedSizesAtWhichItsBuildWouldBeStopped() {
    RebuildShare share = firstShare(BUDGET.roomBytes() / SHARDS, false);

    assertThat(SHARDS * share.mostBytes()).isLessThan(BUDGET.roomBytes() * 85 / 100);
  }

  @Test
  void copiesDoNotGrowIntoTheRoomOfTheViews() {
    long former = BUDGET.roomBytes() / 10 / SHARDS;
    long views = BUDGET.roomBytes() / 2;

    assertThat(views + SHARDS * firstShare(former, true, views).mostBytes())
        .isBetween(views + SHARDS * former, BUDGET.roomBytes() * 85 / 100);
  }

  private static RebuildShare firstShare(long formerBytes, boolean serves) {
    return firstShare(formerBytes, serves, 0);
  }

  private static RebuildShare firstShare(long formerBytes, boolean serves, long viewBytes) {
    SimWorld world = new SimWorld(1);
    List<ShardReplica> copies =
        IntStream.range(0, SHARDS)
            .mapToObj(shard ->
                new ShardReplica(shard, ViewsRig.listStore(world.host(shard)), new long[2]))
            .toList();
    copies.forEach(copy -> copy.formerBytes = formerBytes);
    return RebuildShare.of(
        copies.getFirst(),
        serves,
        copies,
        BUDGET,
        Sharding.unsplit(SHARDS),
        viewBytes,
        WayBack.NONE);
  }
}
