package feedshift.views.directory;

import feedshift.core.config.Dc;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the derivation of one range needs to know of closed accounts. */
public interface Closes {
  /** For a partition in which nobody has closed an account. */
  Closes NONE = of(Long2ObjectMaps.emptyMap());

  /** Whether the range's end holds a close of the actor's account. */
  boolean isClosed(long actor);

  /**
   * Takes one of the range's closes. Gives the posts and comments that it takes away, which are
   * those that the range's start shows, or null if an earlier close has done so.
   */
  @Nullable List<PostRecord> take(long actor, Dc stream, long offset);

  /** Answers from a map of the closed actors to what their closes take away, and uses that up. */
  static Closes of(Long2ObjectMap<@Nullable List<PostRecord>> byActor) {
    return new Closes() {
      @Override
      public boolean isClosed(long actor) {
        return byActor.containsKey(actor);
      }

      @Override
      public @Nullable List<PostRecord> take(long actor, Dc stream, long offset) {
        return byActor.put(actor, null);
      }
    };
  }
}
