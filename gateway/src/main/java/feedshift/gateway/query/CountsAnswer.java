package feedshift.gateway.query;

import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import java.util.List;

/** The counters of one subject or of many. */
public final class CountsAnswer implements Answer {
  private final Values values = new Values(1, false);
  private final boolean flat;

  public CountsAnswer(Query.Counts counts) {
    flat = counts.flat();
    values.users.keys.addElements(0, counts.users());
    values.restaurants.keys.addElements(0, counts.restaurants());
    counts.posts().forEach(post -> values.addPost(post.author(), post.id()));
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public Response toResponse(JsonOut json) {
    if (flat) {
      for (Values.Column column : List.of(values.users, values.restaurants, values.posts)) {
        if (!column.keys.isEmpty()) {
          EventJson.writeCounters(json, column, 0, column.subject.slots());
        }
      }
    } else {
      CountsSelection.allOf(values).write(json, values);
    }
    return Response.json(200, json);
  }
}
