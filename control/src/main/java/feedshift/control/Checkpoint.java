package feedshift.control;

import feedshift.core.ControlApi.AuditEntry;
import feedshift.core.Cut;
import feedshift.core.Layout;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the control log adds up to at one index, so that the entries before it are not needed. */
public record Checkpoint(
    long index,
    long version,
    Cut newest,
    List<Shard> shards,
    List<AuditEntry> audit,
    List<PeerApi.HomeCut> history,
    @Nullable Origin origin,
    @Nullable Probation probation,
    int limitPercent) {

  /** Version 1 ends before the origin, and releases before 0.4.0 end before the probation. */
  static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class).paddedWithZeros(3);

  static Checkpoint first(Layout layout) {
    return new Checkpoint(
        0,
        0,
        Cut.first(layout),
        Collections.nCopies(layout.shards(), Shard.FIRST),
        List.of(),
        List.of(),
        null,
        null,
        0);
  }

  static SmallFile<Checkpoint> fileIn(Disk folder) {
    return new SmallFile<>(folder, "checkpoint", 2, CODEC);
  }
}
