package feedshift.gateway.query;

import feedshift.core.api.StoreApi;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.PostState;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import feedshift.gateway.token.Cursor;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A page of the comments on a post or a comment. Its first key is that post, and they follow. */
public final class CommentsAnswer extends EntriesAnswer {
  private final Query.PostId post;
  private final List<FeedKey> shown;
  private final boolean hasNext;
  private final Values values;

  /** Each comment's place among the keys. */
  private final int[] keys;

  /** Takes the comments of {@link #stretchOf} that the viewer may see. */
  public CommentsAnswer(Query.Comments page, List<FeedKey> stored, Overlay overlay) {
    post = page.post();
    Stream<FeedKey> own =
        overlay
            .commentsOn(post)
            .filter(key -> page.after() == null || key.compareTo(page.after()) > 0);
    List<FeedKey> all = Stream.concat(stored.stream(), own).distinct().sorted().toList();
    hasNext = all.size() > page.limit();
    shown = hasNext ? all.subList(0, page.limit()) : all;
    values = new Values(1 + shown.size(), true);
    values.addPost(post.author(), post.id());
    keys = shown.stream().mapToInt(key -> values.findOrAddPost(key.author(), key.id())).toArray();
  }

  /** One more comment than the page takes shows whether there is a next page. */
  public static StoreApi.Stretch stretchOf(Query.Comments page, Overlay overlay) {
    return new StoreApi.Stretch(page.after(), null, page.limit() + 1, overlay.deletedPosts());
  }

  @Override
  public Values values() {
    return values;
  }

  /** It shows no restaurant's counters. */
  @Override
  public @Nullable Values missingKeys() {
    return null;
  }

  @Override
  public Response toResponse(JsonOut json) {
    byte[] state = values.state(0);
    return PostState.shown(state) == null
        ? PostAnswer.whyNotShown(state).toResponse()
        : entriesResponse();
  }

  @Override
  int entries() {
    return shown.size();
  }

  @Override
  int write(JsonOut json, int from, int enoughBytes) {
    if (from == 0) {
      json.beginObject().name("items").beginArray();
    }
    int i = from;
    for (; i < keys.length && json.size() < enoughBytes; i++) {
      // The text may have been erased since the cut, and two posts may share a row by chance.
      Event comment = PostState.shown(values.state(keys[i]));
      if (comment != null
          && comment.type() == EventType.COMMENT
          && comment.subject() == post.author()
          && comment.post() == post.id()) {
        EventJson.writeComment(json, comment, values, keys[i]);
      }
    }
    if (i == keys.length) {
      String next = hasNext ? new Cursor(shown.getLast()).encode() : null;
      json.endArray().name("next").string(next).endObject();
    }
    return i;
  }
}
