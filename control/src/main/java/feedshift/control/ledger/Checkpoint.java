package feedshift.control.ledger;

import feedshift.core.api.ControlApi.AuditEntry;
import feedshift.core.api.Cut;
import feedshift.core.api.Eras;
import feedshift.core.config.Layout;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the control log adds up to at one index, so that the entries before it are not needed. */
public record Checkpoint(
    long index,
    long version,
    Cut newest,
    List<StoredShard> storedShards,
    List<AuditEntry> audit,
    List<PeerApi.HomeCut> history,
    @Nullable Origin origin,
    @Nullable Probation probation,
    int limitPercent,
    List<StoredShard.Addendum> addenda,
    @Nullable Eras eras,
    @Nullable PeerEras peerEras,
    long soundCuts) {

  /**
   * Version 1 ends before the origin, release 0.3.0 before the probation, 0.4.0 before the addenda,
   * 0.5.0 before the eras, and 0.7.0 before the sound cuts.
   */
  public static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class).paddedWithZeros(7);

  public static Checkpoint first(Layout layout) {
    return new Checkpoint(
        0,
        0,
        Cut.first(layout),
        Collections.nCopies(layout.shards(), StoredShard.of(Shard.FIRST)),
        List.of(),
        List.of(),
        null,
        null,
        0,
        List.of(),
        null,
        null,
        1);
  }

  List<Shard> shards() {
    return IntStream.range(0, storedShards.size())
        .mapToObj(number -> storedShards.get(number).with(addenda, number))
        .toList();
  }

  public static SmallFile<Checkpoint> fileIn(Disk folder) {
    return new SmallFile<>(folder, "checkpoint", 2, CODEC);
  }
}
