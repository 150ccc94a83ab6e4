package feedshift.gateway.query;

import feedshift.core.api.ViewApi;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import java.util.List;

/** A page of the users whom one has muted or blocked. It needs no keys gathered. */
public record HiddenAnswer(List<ViewApi.Item> items, int limit, Values values) implements Answer {
  public HiddenAnswer(List<ViewApi.Item> items, int limit) {
    this(items, limit, new Values(0, false));
  }

  @Override
  public Response toResponse(JsonOut json) {
    return UsersAnswer.respond(json, items, limit);
  }
}
