package feedshift.gateway.query;

import feedshift.core.event.Counters;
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
      writeAll(json.beginObject().name("users"), values.users);
      writeAll(json.name("restaurants"), values.restaurants);
      writeAll(json.name("posts"), values.posts);
      json.endObject();
    }
    return Response.json(200, json);
  }

  /** The sum of all its counters. */
  public long sum() {
    long sum = 0;
    for (Values.Column column : List.of(values.users, values.restaurants, values.posts)) {
      for (int i = 0; i < column.keys.size(); i++) {
        for (int slot = 0; slot < column.subject.slots(); slot++) {
          sum += column.counter(i, slot);
        }
      }
    }
    return sum;
  }

  private void writeAll(JsonOut json, Values.Column column) {
    json.beginObject();
    for (int i = 0; i < column.keys.size(); i++) {
      json.name(
          column.keys.getLong(i)
              + (column.subject == Counters.Subject.POST ? ":" + values.postIds.getLong(i) : ""));
      EventJson.writeCounters(json, column, i, column.subject.slots());
    }
    json.endObject();
  }
}
