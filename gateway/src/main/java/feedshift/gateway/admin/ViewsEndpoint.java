package feedshift.gateway.admin;

import feedshift.core.api.ControlApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.View;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.status.StatusBoard;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code /v1/admin/views}: this data center's optional views, and the command that enables one. */
public final class ViewsEndpoint {
  public static final String PATH = "/v1/admin/views";

  private final GatewayNode node;
  private final Loop loop;

  public ViewsEndpoint(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void list(Exchange exchange) {
    node.status().refresh(loop, refusal -> answer(exchange, 200, refusal));
  }

  /** No command undoes this one, so it does no harm however late it arrives. */
  public void enable(Exchange exchange, String name, String sender) {
    View view =
        Arrays.stream(View.values())
            .filter(each -> each.toString().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new Problem(
                    404, "there is no such view; there are " + Arrays.toString(View.values())));
    for (var member : MigrationEndpoint.members(exchange.request().body())) {
      throw Problem.invalid(member.getKey(), "is not a field of this command");
    }
    var command =
        ControlApi.Command.enable(
            view, sender + " via " + node.layout().nameOf(node.host().node()));
    node.status().command(command, loop, refusal -> answer(exchange, 202, refusal));
  }

  private void answer(Exchange exchange, int code, @Nullable Refused refusal) {
    StatusBoard.Seen seen = node.status().latest();
    if (seen == null || refusal != null) {
      exchange.fail(new Problem(503, "control did not answer: send the call again"));
      return;
    }
    JsonOut json = new JsonOut().beginObject().name("dc").string(node.dc().toString());
    json.name("views").beginArray();
    for (View view : View.values()) {
      ViewApi.Status status = seen.status().of(view);
      json.beginObject().name("name").string(view.toString());
      json.name("state")
          .string(status.phase().toString())
          .name("progress")
          .decimal(status.progress());
      json.name("detail")
          .string(status.detail())
          .name("blocked")
          .bool(status.blocked())
          .endObject();
    }
    exchange.send(Response.json(code, json.endArray().endObject()));
  }
}
