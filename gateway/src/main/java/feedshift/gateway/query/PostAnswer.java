package feedshift.gateway.query;

import feedshift.core.event.Event;
import feedshift.core.event.PostState;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * One post or comment. Only its body names its restaurant, whose counters take a second gather at
 * the same cut.
 */
public final class PostAnswer implements Screened {
  private final Values values = new Values(1, true);
  private LongSet blocked = LongSet.of();

  public PostAnswer(Query.PostId post) {
    values.addPost(post.author(), post.id());
    values.users.add(post.author());
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public Response toResponse(JsonOut json) {
    boolean isBlocked = !blocked.isEmpty();
    Event post = isBlocked ? null : PostState.shown(values.state(0));
    if (post == null) {
      return (isBlocked ? unknown() : whyNotShown(values.state(0))).toResponse();
    }
    EventJson.writeEntry(json, post, values, 0, 0);
    return Response.json(200, json);
  }

  /** Also the answer about a blocked user's post. */
  static Problem unknown() {
    return new Problem(404, "there is no such post");
  }

  static Problem whyNotShown(byte[] state) {
    if (!PostState.hasArrived(state)) {
      return unknown();
    }
    return PostState.isHidden(state) && !PostState.isErased(state)
        ? new Problem(451, "the post was taken down")
        : new Problem(410, "the post was deleted");
  }

  @Override
  public long[] usersToScreen() {
    return values.users.keys.toLongArray();
  }

  @Override
  public void omit(LongSet users) {
    blocked = users;
  }
}
