package feedshift.log.erase;

import feedshift.core.api.ErasureApi.PartitionOrders;
import feedshift.log.partition.Places;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Refused;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The highest orders that a replica has been given, on its disk. Safe on any thread. */
public final class SavedOrders {
  private static final Logger LOG = LoggerFactory.getLogger(SavedOrders.class);

  static final PartitionOrders NONE = new PartitionOrders(0, Places.START, Places.START);

  /** The orders, and when the first came, in Unix milliseconds. */
  public record Saved(PartitionOrders orders, long since) {}

  private final SmallFile<Saved> file;
  private volatile Saved saved = new Saved(NONE, 0);

  /** Reads those in a replica's folder. */
  SavedOrders(Disk folder) {
    file = new SmallFile<>(folder.folder("raft"), "erasure-orders", 1, Codec.of(Saved.class));
    try {
      saved = Objects.requireNonNullElse(file.read(), saved);
    } catch (DamagedData e) {
      LOG.warn("A log replica will ask its peers what to erase: {}", e.getMessage());
    }
  }

  PartitionOrders get() {
    return saved.orders();
  }

  long since() {
    return saved.since();
  }

  /** It waits for the disk. */
  synchronized void raiseDurably(PartitionOrders orders, long wallMillis) {
    PartitionOrders next = max(get(), orders);
    if (next.equals(get())) {
      return;
    }
    Saved taken = new Saved(next, since() == 0 ? wallMillis : since());
    try {
      file.replaceDurably(taken);
    } catch (UncheckedIOException e) {
      throw new Refused(Refused.Reason.DISK_FULL, String.valueOf(e.getMessage()));
    }
    saved = taken;
  }

  static PartitionOrders max(PartitionOrders one, PartitionOrders other) {
    return new PartitionOrders(
        Math.max(one.purge(), other.purge()),
        Places.max(one.wanted(), other.wanted()),
        Places.max(one.horizon(), other.horizon()));
  }
}
