package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Event;
import feedshift.core.FeedKey;
import feedshift.core.PostState;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A page of a feed. */
final class PageAnswer implements Answer {
  private static final Logger LOG = LoggerFactory.getLogger(PageAnswer.class);
  private static final int WIDTH = StoreApi.FeedRow.WIDTH;

  private final long[] entries;
  private final int shown;
  private final int shard;
  private final Cut cut;
  private final Values values;
  private final int[] authors;
  private final int[] restaurants;

  /** Any entries beyond the page's limit only say that the feed goes on. */
  PageAnswer(Query.Page page, long[] entries, int shard, Cut cut) {
    this.entries = entries;
    this.shard = shard;
    this.cut = cut;
    shown = Math.min(entries.length / WIDTH, page.limit());
    values = new Values(shown, true);
    authors = new int[shown];
    restaurants = new int[shown];
    for (int i = 0; i < shown; i++) {
      FeedKey key = key(i);
      values.addPost(key.author(), key.id());
      authors[i] = values.users.add(key.author());
      restaurants[i] = values.restaurants.add(entries[i * WIDTH + 3]);
    }
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public Response toResponse(JsonOut json) {
    json.beginObject().name("entries").beginArray();
    for (int i = 0; i < shown; i++) {
      Event post = PostState.shown(values.state(i));
      if (post == null
          || post.time() != entries[i * WIDTH]
          || post.subject() != entries[i * WIDTH + 3]) {
        LOG.error(
            "At cut {}, shard {} has the entry {}, but its post's shard disagrees",
            cut.number(),
            shard,
            key(i));
        return new Problem(503, "the stores disagree about a post of this page").toResponse();
      }
      EventJson.writeEntry(json, post, values, i, authors[i], values.restaurants, restaurants[i]);
    }
    json.endArray()
        .name("next")
        .string(entries.length > shown * WIDTH ? Cursor.encode(key(shown - 1)) : null);
    int epoch = cut.epochs()[shard];
    return Response.json(200, json.endObject())
        .with("Feedshift-Store", Role.servingIn(epoch).toString())
        .with("Feedshift-Shard", Integer.toString(shard))
        .with("Feedshift-Epoch", Integer.toString(epoch));
  }

  private FeedKey key(int entry) {
    return new FeedKey(
        entries[entry * WIDTH], entries[entry * WIDTH + 1], entries[entry * WIDTH + 2]);
  }
}
