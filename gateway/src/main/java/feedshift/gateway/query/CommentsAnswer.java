package feedshift.gateway.query;

import feedshift.core.api.StoreApi;
import feedshift.core.event.Event;
import feedshift.core.event.PostState;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import feedshift.gateway.token.Cursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A page of a post's comments. Its first key is that post, and the comments follow. */
public final class CommentsAnswer extends EntriesAnswer {
  private final Query.PostId post;
  private final long[] entries;
  private final int shown;
  private final Values values;

  /** Each comment's place among the keys. */
  private final int[] keys;

  /** Takes the {@link FeedEntries} that a store has given for {@link #stretchOf}. */
  public CommentsAnswer(Query.Comments page, long[] stored, Overlay overlay) {
    post = page.post();
    entries = withOwn(stored, page, overlay);
    shown = Math.min(FeedEntries.count(entries), page.limit());
    values = new Values(1 + shown, true);
    values.addPost(post.author(), post.id());
    keys = new int[shown];
    for (int i = 0; i < shown; i++) {
      FeedKey comment = FeedEntries.key(entries, i);
      keys[i] = values.indexOfPost(comment.author(), comment.id());
      if (keys[i] < 0) {
        keys[i] = values.postIds.size();
        values.addPost(comment.author(), comment.id());
      }
    }
    overlay.addPostedAndDeletedTo(values);
  }

  /** One more comment than the page takes shows whether there is a next page. */
  public static StoreApi.Stretch stretchOf(Query.Comments page, Overlay overlay) {
    return new StoreApi.Stretch(page.after(), null, page.limit() + 1, overlay.deletedPosts());
  }

  private static long[] withOwn(long[] stored, Query.Comments page, Overlay overlay) {
    StoreApi.Stretch stretch = stretchOf(page, overlay);
    long[] entries = stored;
    for (FeedKey key : overlay.commentsOn(page.post())) {
      if ((page.after() == null || key.compareTo(page.after()) > 0)
          && !stretch.hides(key.author(), key.id())) {
        long[] own = new long[FeedEntries.WIDTH];
        FeedEntries.set(own, 0, key.time(), key.id(), key.author(), 0);
        entries = FeedEntries.merge(entries, own, stretch.limit());
      }
    }
    return entries;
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
    return PostState.shown(state) == null ? PostAnswer.absent(state) : entriesResponse();
  }

  @Override
  int entries() {
    return shown;
  }

  @Override
  int write(JsonOut json, int from, int enoughBytes) {
    if (from == 0) {
      json.beginObject().name("items").beginArray();
    }
    int i = from;
    for (; i < shown && json.size() < enoughBytes; i++) {
      // The text may have been erased since the cut, and another post may share both row and tag.
      Event comment = PostState.shownComment(values.state(keys[i]));
      if (comment != null && comment.subject() == post.author() && comment.post() == post.id()) {
        json.beginObject().name("id").id(comment.id()).name("author").id(comment.actor());
        json.name("time").number(comment.time());
        json.name("text").text(Objects.requireNonNull(comment.text())).endObject();
      }
    }
    if (i == shown) {
      boolean hasNext = FeedEntries.count(entries) > shown;
      String next = hasNext ? new Cursor(FeedEntries.key(entries, shown - 1)).encode() : null;
      json.endArray().name("next").string(next).endObject();
    }
    return i;
  }
}
