package feedshift.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a feed, from one snapshot.
 *
 * @param top what the reader now has of the feed, for {@link Feed#newerThan}; null on an empty page
 *     that was read with a cursor or is part of a refresh
 * @param next the cursor of the next page, or null at the end
 */
public record Page(List<Entry> entries, @Nullable String next, @Nullable String top) {}
