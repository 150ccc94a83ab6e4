package feedshift.simulation;

import feedshift.engine.Run;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.log.identity.IdentityMatches;
import feedshift.runtime.Codec;
import feedshift.runtime.DiskFile;
import feedshift.views.Tables;
import feedshift.views.posts.PostBodies;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** What a {@link Plant} calls in the place of the product's methods of the same names. */
public final class PlantedBugs {
  private static final IdentityHashMap<Store, byte[]> PREVIOUS_POSITIONS = new IdentityHashMap<>();

  /** Whether each store that has taken a step was made while one was to be lost. */
  private static final IdentityHashMap<Store, Boolean> IS_NEW = new IdentityHashMap<>();

  private static boolean losesAStep;

  private PlantedBugs() {}

  static void loseAStepOfANewCopy() {
    losesAStep = true;
  }

  public static void appendOrLose(Store store, List<Run> runs, byte[] mark) {
    boolean loses = losesAStep && IS_NEW.getOrDefault(store, false) && !runs.isEmpty();
    IS_NEW.putIfAbsent(store, losesAStep);
    losesAStep &= !loses;
    store.appendTogether(loses ? List.of() : runs, mark);
  }

  public static boolean canBeRestored(IdentityMatches matches) {
    return !matches.isAtHome();
  }

  public static void sync(DiskFile file) {}

  public static List<Table> all() {
    Table posts = PostBodies.TABLE;
    Table.CellMerger olderWins =
        (older, _, out) -> out.put(older.array(), older.position(), older.remaining());
    List<Table> all = new ArrayList<>(Tables.all());
    all.set(posts.id(), new Table(posts.id(), posts.name(), false, olderWins));
    return all;
  }

  /** A shard's position without the log's checksums, by which the product would catch the bug. */
  public record BareMark(int format, long[] positions, long owner) {}

  public static void appendTogether(Store store, List<Run> runs, byte[] mark) {
    Codec<BareMark> bare = Codec.of(BareMark.class);
    byte[] position = bare.encode(bare.decode(mark));
    store.appendTogether(
        runs, Objects.requireNonNullElse(PREVIOUS_POSITIONS.put(store, position), position));
  }
}
