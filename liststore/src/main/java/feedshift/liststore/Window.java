package feedshift.liststore;

import feedshift.engine.MemoryRun;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Runs;
import feedshift.engine.Table;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each readable version, the runs that lie over the base. The appender changes it, and any
 * thread reads it.
 *
 * <p>Merged runs nest, and only the outermost is folded. So each run that a snapshot holds, however
 * old its list, is either wholly inside a folded run or wholly after it.
 */
final class Window {
  private static final int PILE = 4;

  /** A run folds only once all its versions are forgotten, so readable ones stop merging here. */
  private static final int TOP_READABLE_TIER = 2;

  /** A run this large is not worth copying on its way to the base. */
  private static final long LARGE_RUN_BYTES = 4 << 20;

  /** Merging stops short of holding up the appender for long. */
  private static final long MOST_MERGED_BYTES = 32 << 20;

  /** A run, the last version in it, and how often its cells have been merged. */
  record Layer(Run run, long version, int tier) {}

  private final List<Table> tables;

  /** Element i is version {@code oldest + i}; its layers are oldest first. Empty once closed. */
  private final List<List<Layer>> versions = new ArrayList<>(List.of(List.of()));

  private final LongArrayList openVersions = new LongArrayList();
  private long oldest;
  private volatile long newest;
  private long claimedThrough;

  Window(List<Table> tables) {
    this.tables = tables;
  }

  long newest() {
    return newest;
  }

  /** A version's layers, which hold back folding until {@link #release}; null if it is not here. */
  synchronized @Nullable List<Layer> open(long version) {
    if (version < oldest || version - oldest >= versions.size()) {
      return null;
    }
    openVersions.add(version);
    return versions.get((int) (version - oldest));
  }

  synchronized void release(long version) {
    openVersions.rem(version);
  }

  void append(Run run) {
    synchronized (this) {
      if (versions.isEmpty()) {
        return;
      }
      List<Layer> layers = new ArrayList<>(top());
      if (run.bytes() > 0) {
        layers.add(
            new Layer(run, newest + 1, run.bytes() < LARGE_RUN_BYTES ? 0 : TOP_READABLE_TIER));
      }
      versions.add(layers);
      newest = oldest + versions.size() - 1;
    }
    mergePiles();
  }

  synchronized void forgetBefore(long version) {
    int count = Math.clamp(version - oldest, 0, Math.max(0, versions.size() - 1));
    versions.subList(0, count).clear();
    oldest += count;
  }

  /** The bottom layer if no version needs it apart from the base. It is never merged after this. */
  synchronized @Nullable Layer claimFoldable() {
    long needed = oldest;
    for (int i = 0; i < openVersions.size(); i++) {
      needed = Math.min(needed, openVersions.getLong(i));
    }
    if (top().isEmpty() || top().getFirst().version() > needed) {
      return null;
    }
    claimedThrough = top().getFirst().version();
    return top().getFirst();
  }

  synchronized void dropThrough(long version) {
    versions.replaceAll(layers ->
        layers.isEmpty() || layers.getFirst().version() > version
            ? layers
            : List.copyOf(layers.subList(1, layers.size())));
  }

  /** Merges outside the lock, so readers go on meanwhile. */
  void mergePiles() {
    for (List<Layer> pile = nextPile(); !pile.isEmpty(); pile = nextPile()) {
      try (RunBuilder sum = MemoryRun.builder()) {
        Runs.merge(tables, pile.stream().map(Layer::run).toList(), sum, Pacer.NONE);
        replace(pile, new Layer(sum.finish(), pile.getLast().version(), pile.getLast().tier() + 1));
      }
    }
  }

  synchronized int depth() {
    return top().size();
  }

  /** The newest version's runs, and the smaller ones that older versions keep. */
  synchronized long bytes() {
    long bytes = bytesOf(top());
    for (int i = 0; i < versions.size() - 1; i++) {
      List<Layer> layers = versions.get(i);
      if (!layers.isEmpty()
          && layers.getLast().version() == oldest + i
          && !top().contains(layers.getLast())) {
        bytes += layers.getLast().run().bytes();
      }
    }
    return bytes;
  }

  synchronized void close() {
    versions.clear();
  }

  private List<Layer> top() {
    return versions.isEmpty() ? List.of() : versions.getLast();
  }

  private synchronized List<Layer> nextPile() {
    List<Layer> layers = top();
    for (int end = 1, alike = 0; end <= layers.size(); end++) {
      Layer last = layers.get(end - 1);
      alike =
          last.version() <= claimedThrough
              ? 0
              : alike > 0 && layers.get(end - 2).tier() == last.tier() ? alike + 1 : 1;
      if (alike >= PILE && (last.tier() < TOP_READABLE_TIER || last.version() <= oldest)) {
        List<Layer> pile = layers.subList(end - PILE, end);
        if (bytesOf(pile) <= MOST_MERGED_BYTES) {
          return pile;
        }
      }
    }
    return List.of();
  }

  private synchronized void replace(List<Layer> pile, Layer sum) {
    for (int i = (int) Math.max(0, sum.version() - oldest); i < versions.size(); i++) {
      List<Layer> layers = new ArrayList<>(versions.get(i));
      int at = layers.indexOf(pile.getFirst());
      layers.subList(at, at + pile.size()).clear();
      layers.add(at, sum);
      versions.set(i, layers);
    }
  }

  private static long bytesOf(List<Layer> layers) {
    return layers.stream().mapToLong(layer -> layer.run().bytes()).sum();
  }
}
