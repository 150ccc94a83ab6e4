package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/**
 * What the directory knows about the events of a range.
 *
 * @param to where the range ends
 * @param byStream each stream's {@link PostDirectory#siblings}
 */
public record RangeSiblings(Place to, List<Long2ObjectMap<List<PostRecord>>> byStream) {}
