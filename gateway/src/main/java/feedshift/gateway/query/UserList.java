package feedshift.gateway.query;

import feedshift.core.config.View;
import feedshift.views.optional.Graph;
import feedshift.views.optional.Likes;
import feedshift.views.optional.Switches;

/** The lists of users that the optional views keep. */
public enum UserList {
  LIKERS,
  FOLLOWERS,
  FOLLOWING;

  public View view() {
    return this == LIKERS ? View.LIKES : View.GRAPH;
  }

  Switches switches() {
    return switch (this) {
      case LIKERS -> Likes.LIKERS;
      case FOLLOWERS -> Graph.FOLLOWERS;
      case FOLLOWING -> Graph.FOLLOWING;
    };
  }
}
