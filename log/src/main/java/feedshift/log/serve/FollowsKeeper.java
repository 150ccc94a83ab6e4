package feedshift.log.serve;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.View;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.runtime.Disk;
import feedshift.runtime.Refused;
import feedshift.views.directory.DirectoryReader;
import feedshift.views.directory.DirectoryUpdate;
import feedshift.views.directory.PostDirectory;
import java.io.UncheckedIOException;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's directory of follows, from which the view {@code graph} learns whose lists of
 * followers a closed account leaves. Follows are a large part of all events, so it starts only once
 * that view is known to be on. Safe on any thread.
 */
public final class FollowsKeeper {
  private static final String FOLDER = "follows";

  private final Supplier<DirectoryKeeper> opener;
  private volatile boolean isWanted;
  private volatile @Nullable DirectoryKeeper keeper;

  public FollowsKeeper(Partition partition, Disk folder, RecentEntries recent, LogReader reader) {
    opener =
        () ->
            new DirectoryKeeper(
                partition, folder, recent, reader, DirectoryUpdate.Content.FOLLOWS, FOLDER);
    isWanted =
        folder.list().contains(FOLDER) || partition.layout().config().views().contains(View.GRAPH);
    keeper = isWanted ? opener.get() : null;
  }

  /** Says that the view is on. */
  void want() {
    isWanted = true;
  }

  boolean isWanted() {
    return isWanted;
  }

  /** Call it on the replica's loop, with what says whether the log is settled through an entry. */
  public void keepUp(LongPredicate isSettledThrough) {
    if (!isWanted) {
      return;
    }
    DirectoryKeeper open = keeper;
    if (open == null) {
      try {
        open = opener.get();
      } catch (UncheckedIOException fullDisk) {
        return; // the next call tries again
      }
      keeper = open;
    }
    open.keepUp(isSettledThrough.test(open.appliedIndex()));
  }

  /**
   * Each of its reads covers the place, or throws {@link Refused} while the directory is being
   * built.
   */
  DirectoryReader covering(Place place) {
    return new DirectoryReader() {
      @Override
      public <T> T read(Function<PostDirectory, T> reading) {
        DirectoryKeeper open = keeper;
        if (open == null) {
          throw new Refused(Refused.Reason.NOT_READY, "the directory of follows is being built");
        }
        return open.read(place, reading);
      }
    };
  }

  public long localBytes() {
    DirectoryKeeper open = keeper;
    return open == null ? 0 : open.localBytes();
  }

  /** The last entry that a restart would not have to read again. */
  public long savedIndex() {
    DirectoryKeeper open = keeper;
    return open == null ? Long.MAX_VALUE : open.savedIndex();
  }

  public void saveSoon() {
    DirectoryKeeper open = keeper;
    if (open != null) {
      open.saveSoon();
    }
  }

  /** See {@link DirectoryKeeper#tryClose}. After a success it may be called again. */
  public boolean tryClose() {
    DirectoryKeeper open = keeper;
    if (open != null && !open.tryClose()) {
      return false;
    }
    keeper = null;
    return true;
  }
}
