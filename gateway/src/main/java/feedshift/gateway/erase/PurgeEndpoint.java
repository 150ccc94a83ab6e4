package feedshift.gateway.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.config.Layout;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code /v1/admin/purge} and {@code /v1/admin/erasures}, for this data center. */
public final class PurgeEndpoint {
  public static final String PATH = "/v1/admin/purge";

  private final GatewayNode node;
  private final Layout layout;
  private final Loop loop;
  private final Purger purger;

  public PurgeEndpoint(GatewayNode node, Loop loop, Purger purger) {
    this.node = node;
    this.loop = loop;
    this.purger = purger;
    layout = node.layout();
  }

  /** Orders a purge of all that either data center has saved by now. */
  public void start(Exchange exchange) {
    purger.askSaved(
        saved ->
            purger.order(
                saved,
                survey -> {
                  if (survey == null) {
                    exchange.fail(
                        new Problem(
                            503,
                            "the log has not saved the order, or lacks some of the other data center's events: send it again"));
                  } else {
                    answer(exchange, 202, survey, null);
                  }
                }),
        why -> exchange.fail(new Problem(503, why)));
  }

  public void status(Exchange exchange) {
    purger.survey(first -> {
      ErasureApi.Orders orders = purger.due(first.orders(node.lineage()));
      if (first.waits(orders).isEmpty()) {
        // An early answer's node may since have copied from a node that finished just in time.
        purger.coverRefills(
            orders, doubt -> purger.survey(second -> answer(exchange, 200, second, doubt)));
      } else {
        answer(exchange, 200, first, null);
      }
    });
  }

  /** The doubt is what {@link Purger#coverRefills} gave. */
  private void answer(Exchange exchange, int status, Survey survey, @Nullable String doubt) {
    ErasureApi.Orders given = survey.orders(node.lineage());
    ErasureApi.Orders orders = purger.due(given);
    if (!survey.hasSaved(ErasureApi.Orders.none(layout.streams()))) {
      exchange.fail(new Problem(503, "most replicas of a log partition do not answer"));
      return;
    }
    List<Survey.Wait> waits = orders.purge() == 0 ? List.of() : survey.waits(orders);
    String state = waits.isEmpty() && doubt == null ? "done" : "running";
    JsonOut json = new JsonOut().beginObject().name("dc").string(node.dc().toString());
    json.name("state").string(orders.purge() == 0 ? "none" : state);
    json.name("number").number(orders.purge());
    json.name("events").number(Arrays.stream(given.wanted()).sum());
    String obstacle = Purger.isAwaited(orders) ? purger.obstacle() : "";
    json.name("detail").string(doubt == null ? obstacle : doubt);
    json.name("waiting").beginArray();
    for (Survey.Wait wait : waits) {
      json.beginObject().name("node").string(layout.nameOf(wait.node()));
      json.name("detail").string(wait.detail()).name("stuck").bool(wait.isStuck()).endObject();
    }
    exchange.send(Response.json(status, json.endArray().endObject()));
    if (!waits.isEmpty()) {
      purger.hurry();
    }
  }

  public void ofUser(Exchange exchange, long user) {
    int partition = layout.partitionOf(user);
    purger.survey(survey -> {
      long[] waiting = {0};
      LogPoll poll = new LogPoll(layout, loop).forLongReads();
      poll.add(
          node.dc(),
          partition,
          ErasureApi.WAITING,
          new ErasureApi.WaitingQuery(
              partition, user, survey.cleanThrough(partition), loop.random().nextLong() | 1),
          answer -> waiting[0] = Math.max(waiting[0], answer.posts()));
      poll.run(
          // No event closes an account in this release.
          () ->
              exchange.send(
                  Response.json(
                      200,
                      new JsonOut()
                          .beginObject()
                          .name("closed")
                          .bool(false)
                          .name("waiting")
                          .number(waiting[0])
                          .endObject())),
          silent -> exchange.fail(new Problem(503, silent + " did not answer")));
    });
  }
}
