package feedshift.log.identity;

import feedshift.consensus.replica.ReplicatedLog;
import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.Partition;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the identity index which a replica started with was derived from its log. The index
 * names the last entry that it holds, with the checksums of both streams.
 *
 * <p>The replica's memory starts from the index too. So a foreign one is marked, and the node
 * restarts and rebuilds it.
 */
public final class IndexCheck {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCheck.class);
  private static final String MARKER = "index-is-foreign";

  private final Partition partition;
  private final Loop loop;
  private final Disk folder;
  private final Supplier<ReplicatedLog> log;
  private final LogPoint claimed;
  private volatile boolean hasPassed;
  private boolean hasFailed;
  private boolean isReading;

  public IndexCheck(
      Partition partition, Loop loop, Disk folder, Supplier<ReplicatedLog> log, LogPoint claimed) {
    this.partition = partition;
    this.loop = loop;
    this.folder = folder;
    this.log = log;
    this.claimed = claimed;
    hasPassed = claimed.index() == 0;
    try {
      folder.folder(IdentityIndex.FOLDER).open(stamp(partition.home())).close();
    } catch (UncheckedIOException e) {
      LOG.debug("The index of partition {} is stamped at the next start", partition.number(), e);
    }
  }

  /** Call before the index is opened. */
  public static void removeIfForeign(Partition partition, Disk folder) {
    boolean isOtherSides =
        folder.folder(IdentityIndex.FOLDER).list().contains(stamp(partition.remote()));
    if (isOtherSides) {
      LOG.warn(
          "The identity index of partition {} is not of its log, and is rebuilt",
          partition.number());
    }
    if (isOtherSides || folder.list().contains(MARKER)) {
      folder.delete(IdentityIndex.FOLDER);
      folder.sync();
      folder.delete(MARKER);
      folder.sync();
    }
  }

  /** Both data centers can have the same entries, but their indexes differ in what is at home. */
  private static String stamp(Dc dc) {
    return "of-" + dc;
  }

  /** Safe on any thread. */
  public boolean hasPassed() {
    return hasPassed;
  }

  /** Makes the check once the log has committed the entry that the index names. */
  public void runIfDue() {
    if (hasPassed || hasFailed || isReading || log.get().committedIndex() < claimed.index()) {
      return;
    }
    if (claimed.index() < log.get().firstLocalIndex()) {
      isReading = true;
      log.get()
          .readSlice(
              claimed.index(), this::check, this::restartUnlessPassed, _ -> isReading = false);
      return;
    }
    try {
      log.get().read(claimed.index(), this::check);
      restartUnlessPassed();
    } catch (DamagedData | UncheckedIOException e) {
      LOG.debug("The index of partition {} is not checked yet", partition.number(), e);
    }
  }

  /** Looks at the entry that the index names, and wants no other. */
  private boolean check(long index, byte[] bytes, int offset, int length) {
    hasPassed = new LogEntry(index, bytes, offset, length).after().equals(claimed);
    return false;
  }

  private void restartUnlessPassed() {
    isReading = false;
    if (hasPassed) {
      return;
    }
    try {
      folder.open(MARKER).close();
      folder.sync();
    } catch (UncheckedIOException e) {
      LOG.debug("The index of partition {} is checked again", partition.number(), e);
      return;
    }
    hasFailed = true;
    LOG.warn(
        "The identity index of partition {} is not of its log. The node restarts, and rebuilds it",
        partition.number());
    loop.send(partition.host().node(), DcApi.RESTART, Method.NONE);
  }
}
