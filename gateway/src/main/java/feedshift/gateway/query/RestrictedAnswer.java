package feedshift.gateway.query;

import feedshift.core.api.ViewApi;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import java.util.List;

/** A page of the users whom the viewer mutes, or blocks. Its items need no gather. */
public final class RestrictedAnswer implements Answer {
  private final Values values = new Values(0, false);
  private final List<ViewApi.Item> items;
  private final int limit;

  public RestrictedAnswer(List<ViewApi.Item> items, int limit) {
    this.items = items;
    this.limit = limit;
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public Response toResponse(JsonOut json) {
    return UsersAnswer.pageOf(items, limit, json);
  }
}
