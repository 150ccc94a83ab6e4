package feedshift.views.optional;

import feedshift.core.config.View;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import feedshift.views.ShardAdvance;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.sort.Workspace;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.concurrent.CancellationException;

/** What {@link ShardAdvance} is to the main tables: it turns a view's slices into a run. */
public final class ViewAdvance {
  /** A run takes about this many times the bytes of its changes. */
  private static final int GROWTH = 2;

  private ViewAdvance() {}

  /** Builds the run for a store that stands at the range's start. The caller appends it. */
  public static ShardAdvance.Result build(
      View view, Store store, ShardAdvance.Slices slices, Workspace space) {
    List<Part> parts = Derivation.of(view).parts();
    Int2ObjectMap<Part.Advance> advances = new Int2ObjectArrayMap<>();
    parts.forEach(part -> advances.put(part.id(), part.newAdvance(space.part(parts.size()))));
    try (RunBuilder run = store.newRun(GROWTH * slices.bytes(), space.pacer())) {
      slices.forEach(slice -> {
        ByteReader in = new ByteReader(slice.bytes(), slice.offset(), slice.length());
        while (in.hasRemaining()) {
          Part.Advance advance = advances.get(in.getByte());
          if (advance == null) {
            throw new DamagedData("a change is for no part of the view " + view);
          }
          advance.add(in);
        }
        space.pacer().step();
      });
      slices.close();
      try (Snapshot before = store.pin(store.version())) {
        if (before == null) {
          throw new CancellationException("the store is closed");
        }
        advances.values().forEach(advance -> advance.write(before, run));
      }
      advances.values().forEach(advance -> advance.writeLast(run));
      return new ShardAdvance.Result(List.of(run.finish()), ChangedFeeds.NONE);
    } finally {
      advances.values().forEach(Part.Advance::close);
    }
  }
}
