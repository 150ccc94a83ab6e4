package feedshift.gateway.query;

import feedshift.core.event.Event;
import feedshift.core.event.PostState;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;

/**
 * One post. Only its body names its restaurant, whose counters take a second gather at the same
 * cut.
 */
public final class PostAnswer implements Answer {
  private final Values values = new Values(1, true);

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
    Event post = PostState.shown(values.state(0));
    if (post == null) {
      return absent(values.state(0));
    }
    EventJson.writeEntry(json, post, values, 0, 0);
    return Response.json(200, json);
  }

  /** The answer about a post whose state shows none. */
  static Response absent(byte[] state) {
    return (PostState.hasArrived(state)
            ? new Problem(410, "the post was deleted")
            : new Problem(404, "there is no such post"))
        .toResponse();
  }
}
