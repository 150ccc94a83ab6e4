package feedshift.gateway.query;

import feedshift.core.config.View;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.node.Session;
import feedshift.views.optional.Likes;

/** What {@code include=likes} adds to a read's entries. */
final class EntryLikes {
  private static final byte[] LIKERS = JsonOut.encodeName("likers");
  private static final byte[] LIKED = JsonOut.encodeName("liked");

  /** For each post its count, and then the viewer's switch if the read has a viewer. */
  final ViewValues cells = new ViewValues(View.LIKES, null);

  private final Values posts;
  private final boolean hasViewer;
  private Overlay overlay = Overlay.NONE;

  EntryLikes(Values posts, long viewer) {
    this.posts = posts;
    hasViewer = viewer != Session.NOBODY;
    for (int i = 0; i < posts.postIds.size(); i++) {
      long author = posts.posts.keys.getLong(i);
      long id = posts.postIds.getLong(i);
      cells.add(author, Likes.LIKERS.countOf(author, id));
      if (hasViewer) {
        cells.add(author, Likes.LIKERS.stateOf(author, id, viewer));
      }
    }
  }

  void take(Overlay ownWrites) {
    overlay = ownWrites;
  }

  void write(JsonOut json, int post) {
    writeLikers(json, post);
    if (hasViewer) {
      json.name(LIKED).bool(viewersLike(post).isOn());
    }
  }

  void writeLikers(JsonOut json, int post) {
    json.name(LIKERS)
        .number(hasViewer ? cells.count(2 * post) + viewersLike(post).change() : cells.count(post));
  }

  private ViewValues.Switch viewersLike(int post) {
    long author = posts.posts.keys.getLong(post);
    return cells.switchAt(
        2 * post + 1, author, overlay.likeOf(author, posts.postIds.getLong(post)));
  }
}
