package feedshift.gateway.query;

import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Several queries for counters that are read as one, with each subject once. */
public final class CountsBatch {
  private final Map<Long, Integer> users = new LinkedHashMap<>();
  private final Map<Long, Integer> restaurants = new LinkedHashMap<>();
  private final Map<Query.PostId, Integer> posts = new LinkedHashMap<>();
  private @Nullable Values shown;

  public void add(Query.Counts counts) {
    Arrays.stream(counts.users()).forEach(id -> users.putIfAbsent(id, users.size()));
    Arrays.stream(counts.restaurants())
        .forEach(id -> restaurants.putIfAbsent(id, restaurants.size()));
    counts.posts().forEach(id -> posts.putIfAbsent(id, posts.size()));
  }

  public int subjects() {
    return users.size() + restaurants.size() + posts.size();
  }

  /** The answer for one attempt at the read. Its response is empty, and leaves the values here. */
  public Answer newAnswer() {
    Values values =
        new CountsAnswer(
                new Query.Counts(ids(users), ids(restaurants), List.copyOf(posts.keySet()), false))
            .values();
    return new Answer() {
      @Override
      public Values values() {
        return values;
      }

      @Override
      public Response toResponse(JsonOut json) {
        shown = values;
        return Response.json(200, json);
      }
    };
  }

  /** The answer to one of the queries, once the read has succeeded. */
  public CountsAnswer answerTo(Query.Counts counts) {
    Values all = Objects.requireNonNull(shown);
    CountsAnswer answer = new CountsAnswer(counts);
    Values own = answer.values();
    copy(own.users.keys, users, all.users, own.users);
    copy(own.restaurants.keys, restaurants, all.restaurants, own.restaurants);
    copy(counts.posts(), posts, all.posts, own.posts);
    return answer;
  }

  private static <K> void copy(
      List<K> keys, Map<K, Integer> indexes, Values.Column from, Values.Column to) {
    for (int i = 0; i < keys.size(); i++) {
      to.setKnown(i, from.countersOf(Objects.requireNonNull(indexes.get(keys.get(i)))));
    }
  }

  private static long[] ids(Map<Long, Integer> indexes) {
    return indexes.keySet().stream().mapToLong(Long::longValue).toArray();
  }
}
