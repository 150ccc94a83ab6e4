package feedshift.control;

import feedshift.core.ControlApi.AuditEntry;
import feedshift.core.Cut;
import feedshift.core.Layout;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.Collections;
import java.util.List;

/** What the control log adds up to at one index, so that a restart replays only what follows. */
public record Checkpoint(
    long index,
    long version,
    Cut newest,
    List<Shard> shards,
    List<AuditEntry> audit,
    List<PeerApi.HomeCut> history) {

  static Checkpoint first(Layout layout) {
    return new Checkpoint(
        0,
        0,
        Cut.first(layout),
        Collections.nCopies(layout.shards(), Shard.FIRST),
        List.of(),
        List.of());
  }

  static SmallFile<Checkpoint> fileIn(Disk folder) {
    return new SmallFile<>(folder, "checkpoint", 1, Codec.of(Checkpoint.class));
  }
}
