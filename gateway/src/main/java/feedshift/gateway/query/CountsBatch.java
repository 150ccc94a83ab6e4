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
  private long ownWritesEnd;

  /** One query's share of the batch. Its methods work once the read has succeeded. */
  public final class Share {
    private final CountsSelection subjects;

    private Share(CountsSelection subjects) {
      this.subjects = subjects;
    }

    /**
     * It changes whenever the answer does, since counters only rise, and a post's likers change
     * only together with its likes or unlikes.
     */
    public long sum() {
      return subjects.sum(Objects.requireNonNull(shown));
    }

    public JsonOut write(JsonOut json) {
      subjects.write(json, Objects.requireNonNull(shown));
      return json;
    }
  }

  public Share add(Query.Counts counts) {
    return new Share(
        new CountsSelection(
            Arrays.stream(counts.users()).mapToInt(id -> indexOf(id, users)).toArray(),
            Arrays.stream(counts.restaurants()).mapToInt(id -> indexOf(id, restaurants)).toArray(),
            counts.posts().stream().mapToInt(id -> indexOf(id, posts)).toArray()));
  }

  private static <K> int indexOf(K key, Map<K, Integer> indexes) {
    return indexes.computeIfAbsent(key, _ -> indexes.size());
  }

  public int subjects() {
    return users.size() + restaurants.size() + posts.size();
  }

  /** The {@link Overlay#homePosition} of the viewer's writes that the read has shown. */
  public long ownWritesEnd() {
    return ownWritesEnd;
  }

  /** The answer for one attempt at the read. Its response is empty, and leaves the values here. */
  public Answer newAnswer() {
    Values values =
        new CountsAnswer(
                new Query.Counts(ids(users), ids(restaurants), List.copyOf(posts.keySet()), false))
            .values();
    return new Answer() {
      private long overlayEnd;

      @Override
      public boolean take(Overlay overlay) {
        overlayEnd = overlay.homePosition();
        return Answer.super.take(overlay);
      }

      @Override
      public Values values() {
        return values;
      }

      @Override
      public Response toResponse(JsonOut json) {
        shown = values;
        ownWritesEnd = overlayEnd;
        return Response.json(200, json);
      }
    };
  }

  private static long[] ids(Map<Long, Integer> indexes) {
    return indexes.keySet().stream().mapToLong(Long::longValue).toArray();
  }
}
