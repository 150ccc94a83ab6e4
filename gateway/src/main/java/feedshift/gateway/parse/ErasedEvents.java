package feedshift.gateway.parse;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Layout;
import feedshift.core.event.Event;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A restore's events whose texts are erased. They are saved only once their posts' deletes are
 * visible, so no cut has such a post without its delete.
 */
public final class ErasedEvents {
  private final Layout layout;
  private final EventBatch events;

  /** Each event's position in the request. */
  private final IntArrayList positions = new IntArrayList();

  ErasedEvents(Layout layout) {
    this.layout = layout;
    events = new EventBatch(layout);
  }

  void add(Event event, int position) {
    events.add(event);
    positions.add(position);
  }

  /** Calls one of the two. */
  public void check(GatewayNode node, Loop loop, Runnable onDeleted, Consumer<Problem> onProblem) {
    BitSet saved = new BitSet();
    BitSet visible = new BitSet();
    LogPoll poll = new LogPoll(layout, loop);
    for (EventBatch.Part part : events.parts()) {
      Place shown = Place.of(node.safeCut().positions(), part.partition());
      poll.add(
          node.dc(),
          part.partition(),
          ErasureApi.DELETES,
          new ErasureApi.DeletesQuery(part.partition(), part.events().toArray(), shown),
          deletes -> {
            for (int i = 0; i < deletes.ofEvents().size(); i++) {
              if (deletes.ofEvents().get(i) != ErasureApi.Delete.MISSING) {
                saved.set(part.positions().getInt(i));
              }
              if (deletes.ofEvents().get(i) == ErasureApi.Delete.VISIBLE) {
                visible.set(part.positions().getInt(i));
              }
            }
          });
    }
    poll.run(
        () -> {
          if (visible.cardinality() == events.size()) {
            onDeleted.run();
          } else if (saved.cardinality() == events.size()) {
            onProblem.accept(
                new Problem(
                    503,
                    "the delete of an erased post is not visible yet: send the request again"));
          } else {
            int first = saved.nextClearBit(0);
            int position = positions.getInt(first);
            int[] later =
                IntStream.range(first + 1, events.size())
                    .filter(i -> !saved.get(i))
                    .map(positions::getInt)
                    .toArray();
            onProblem.accept(
                new Problem(
                        400,
                        "event "
                            + position
                            + ": erased needs its post's delete, which is not saved",
                        position,
                        "erased")
                    .alsoAt(later));
          }
        },
        silent ->
            onProblem.accept(new Problem(503, silent + " did not answer: send the request again")));
  }
}
