package feedshift.gateway.query;

import feedshift.core.event.Event;
import feedshift.core.event.PostState;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Posts and comments by their ids, from one cut. One that is not shown is null. */
public final class PostBatchAnswer extends EntriesAnswer implements Screened {
  private final List<Query.PostId> posts;
  private final Values values;
  private final int[] authors;
  private LongSet blocked = LongSet.of();

  public PostBatchAnswer(Query.PostBatch batch) {
    posts = batch.posts();
    values = new Values(posts.size(), true);
    authors = new int[posts.size()];
    for (int i = 0; i < authors.length; i++) {
      Query.PostId post = posts.get(i);
      values.addPost(post.author(), post.id());
      authors[i] = values.users.add(post.author());
    }
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public Response toResponse(JsonOut json) {
    return entriesResponse();
  }

  @Override
  int entries() {
    return posts.size();
  }

  @Override
  int write(JsonOut json, int from, int enoughBytes) {
    if (from == 0) {
      json.beginObject().name("posts").beginObject();
    }
    int i = from;
    for (; i < posts.size() && json.size() < enoughBytes; i++) {
      json.name(posts.get(i).author() + ":" + posts.get(i).id());
      Event post = PostState.shown(values.state(i));
      if (post == null || blocked.contains(post.actor())) {
        json.string(null);
      } else {
        EventJson.writeEntry(json, post, values, i, authors[i]);
      }
    }
    if (i == posts.size()) {
      json.endObject().endObject();
    }
    return i;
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
