package feedshift.gateway.query;

import feedshift.gateway.http.JsonOut;
import java.util.stream.IntStream;

/** The subjects of one query for counters, as indexes into the values of a read. */
record CountsSelection(int[] users, int[] restaurants, int[] posts) {
  static CountsSelection allOf(Values values) {
    return new CountsSelection(all(values.users), all(values.restaurants), all(values.posts));
  }

  private static int[] all(Values.Column column) {
    return IntStream.range(0, column.keys.size()).toArray();
  }

  long sum(Values values) {
    return sum(values.users, users)
        + sum(values.restaurants, restaurants)
        + sum(values.posts, posts);
  }

  private static long sum(Values.Column column, int[] indexes) {
    long sum = 0;
    for (int index : indexes) {
      for (int slot = 0; slot < column.subject.slots(); slot++) {
        sum += column.counter(index, slot);
      }
    }
    return sum;
  }

  void write(JsonOut json, Values values) {
    write(json.beginObject().name("users"), values.users, users);
    write(json.name("restaurants"), values.restaurants, restaurants);
    json.name("posts").beginObject();
    EntryLikes likes = values.likes();
    for (int post : posts) {
      json.name(values.posts.keys.getLong(post) + ":" + values.postIds.getLong(post));
      EventJson.writeOpenCounters(json, values.posts, post, values.posts.subject.slots());
      if (likes != null) {
        likes.writeLikers(json, post);
      }
      json.endObject();
    }
    json.endObject().endObject();
  }

  private static void write(JsonOut json, Values.Column column, int[] indexes) {
    json.beginObject();
    for (int index : indexes) {
      json.name(Long.toString(column.keys.getLong(index)));
      EventJson.writeCounters(json, column, index, column.subject.slots());
    }
    json.endObject();
  }
}
