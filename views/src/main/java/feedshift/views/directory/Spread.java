package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.runtime.SecretHash;
import java.util.List;

/**
 * How a directory spreads an author's posts of one millisecond over its cells. With a hash that
 * users can compute, they could put any number into one.
 *
 * @param from the posts before this place were filed by a release that had no secret
 */
public record Spread(long secret, Place from) {
  public static Spread drawn(Place from) {
    return new Spread(SecretHash.forStoredKeys(), from);
  }

  /** A post's later events must go to the cell that it already has. */
  long columnOf(PostRecord post, List<PostRecord> siblings) {
    for (PostRecord sibling : siblings) {
      if (sibling.time() == post.time() && sibling.isInside(from)) {
        return DirectoryTables.column(post.time(), post.id());
      }
    }
    return DirectoryTables.column(post.time(), post.id() ^ secret);
  }
}
