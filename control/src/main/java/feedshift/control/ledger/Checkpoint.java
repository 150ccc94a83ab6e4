package feedshift.control.ledger;

import feedshift.core.api.ControlApi.AuditEntry;
import feedshift.core.api.Cut;
import feedshift.core.api.Eras;
import feedshift.core.config.Layout;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.LeftOutIfNull;
import feedshift.runtime.SmallFile;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the control log adds up to at one index, so that the entries before it are not needed. */
public record Checkpoint(
    long index,
    long version,
    StoredCut storedCut,
    List<StoredShard> storedShards,
    List<AuditEntry> audit,
    List<PeerApi.HomeCut> history,
    @Nullable Origin origin,
    @Nullable BakePeriod probation,
    int limitPercent,
    List<StoredShard.Addendum> addenda,
    @Nullable Eras eras,
    @Nullable PeerEras peerEras,
    long soundCuts,
    @Nullable SecondMove secondMove,
    @LeftOutIfNull @Nullable Views views,
    @LeftOutIfNull @Nullable List<Integer> growing,
    @LeftOutIfNull @Nullable StoredViews viewsAbroad,
    @LeftOutIfNull @Nullable List<Long> viewKeys,
    @LeftOutIfNull @Nullable List<Long> viewKeysAbroad,
    @LeftOutIfNull VerifyTurn.@Nullable Stored verifyTurn,
    @LeftOutIfNull @Nullable List<Integer> missedTurns) {

  /** The optional views that are enabled, and the record that last changed one. */
  public record Views(long version, StoredViews states) {}

  /** A cut without its row store, which follows from the shards. */
  public record StoredCut(long number, long[] positions, int[] epochs) {
    static StoredCut of(Cut cut) {
      return new StoredCut(cut.number(), cut.positions(), cut.epochs());
    }
  }

  /**
   * The stores of a second move, and its source's shards. The checkpoint's own are its target's.
   */
  public record SecondMove(
      RowStores stores, List<StoredShard> shards, List<StoredShard.Addendum> addenda) {}

  /**
   * Version 1 ends before the origin, release 0.3.0 before the probation, 0.4.0 before the addenda,
   * 0.5.0 before the eras, 0.7.0 before the sound cuts, 0.8.0 before the second move, 0.9.0 before
   * the growing shards, 0.9.3 before the views' keys, and 0.12.0 before the missed turns.
   */
  public static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class).paddedWithZeros(15);

  public static Checkpoint first(Layout layout) {
    return new Checkpoint(
        0,
        0,
        StoredCut.of(Cut.first(layout)),
        Collections.nCopies(layout.shards(), StoredShard.of(Shard.FIRST)),
        List.of(),
        List.of(),
        null,
        null,
        0,
        List.of(),
        null,
        null,
        1,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public Cut newest() {
    if (secondMove == null) {
      return new Cut(storedCut.number(), storedCut.positions(), storedCut.epochs());
    }
    RowStores stores = secondMove.stores();
    boolean hasMoved = shards().getFirst().isOnRowStore();
    int rowStore = hasMoved ? stores.target() : stores.source();
    return new Cut(
        storedCut.number(),
        storedCut.positions(),
        storedCut.epochs(),
        rowStore,
        rowStore == 0
            ? 0
            : (hasMoved ? stores.targetSharding() : stores.sourceSharding()).contentShards());
  }

  List<Shard> shards() {
    return StoredShard.restore(storedShards, addenda, this::isGrowing);
  }

  /** Takes a shard's number as a {@link Decision.Change} has it. */
  boolean isGrowing(int number) {
    return growing != null && growing.contains(number);
  }

  public static SmallFile<Checkpoint> fileIn(Disk folder) {
    return new SmallFile<>(folder, "checkpoint", 2, CODEC);
  }
}
