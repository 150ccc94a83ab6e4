package feedshift.views.accounts;

import feedshift.core.api.ViewApi.Item;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The users who have closed their accounts. Every shard has all of them, so no read needs a call.
 */
public final class ClosedAccounts {
  /** A cell at (user, 0) for each, and one at (0, {@link #ANY}) once there is any. */
  public static final Table TABLE =
      new Table(
          19,
          "closed_accounts",
          false,
          (Table.CellMerger) (older, _, out) -> out.putByte(older.getByte()));

  static final int ANY = 1;

  private static final int GROWTH = 4;
  private static final int LONGEST_STRETCH = 2048;

  /** Reads a stretch of a list of users. */
  @FunctionalInterface
  public interface Stretches {
    List<Item> read(@Nullable Item after, int limit);
  }

  private ClosedAccounts() {}

  public static boolean has(Snapshot snapshot, long user) {
    return snapshot.get(TABLE, user, 0) != null;
  }

  public static boolean hasAny(Snapshot snapshot) {
    return snapshot.get(TABLE, 0, ANY) != null;
  }

  /**
   * A full stretch of a list without the closed accounts. {@code spend} hears of each further
   * stretch that it reads.
   */
  public static List<Item> leaveOut(
      Snapshot snapshot, Stretches list, @Nullable Item after, int limit, IntConsumer spend) {
    List<Item> read = list.read(after, limit);
    if (!hasAny(snapshot)) {
      return read;
    }
    List<Item> kept = new ArrayList<>();
    for (int asked = limit; ; ) {
      for (int i = 0; i < read.size() && kept.size() < limit; i++) {
        if (!has(snapshot, read.get(i).user())) {
          kept.add(read.get(i));
        }
      }
      if (kept.size() == limit || read.size() < asked) {
        return kept;
      }
      asked = Math.min(GROWTH * asked, LONGEST_STRETCH);
      spend.accept(asked);
      read = list.read(read.getLast(), asked);
    }
  }
}
