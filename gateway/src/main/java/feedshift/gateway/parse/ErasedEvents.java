package feedshift.gateway.parse;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Layout;
import feedshift.core.event.Event;
import feedshift.core.event.ImpliedDelete;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A restore's events whose texts are erased. They are saved only once their posts' deletes are
 * visible, so no cut has such a post without its delete.
 */
public final class ErasedEvents {
  public static final String LACKS_DELETE = "erased needs its post's delete, which is not saved";

  private final Layout layout;
  private final EventBatch events;

  /** Each event's position in the request. */
  private final IntArrayList positions = new IntArrayList();

  /** The deletes that the events with {@code delete_lost} imply, by those events' indexes. */
  private final Map<Integer, Event> implied = new TreeMap<>();

  ErasedEvents(Layout layout) {
    this.layout = layout;
    events = new EventBatch(layout);
  }

  void add(Event event, int position, boolean isDeleteLost) {
    if (isDeleteLost) {
      implied.put(events.size(), ImpliedDelete.of(event.actor(), event.postId()));
    }
    events.add(event);
    positions.add(position);
  }

  /**
   * Calls one of the three.
   *
   * @param onLost takes the implied deletes that must be saved before the request is sent again
   */
  public void check(
      GatewayNode node,
      Loop loop,
      Runnable onDeleted,
      Consumer<EventBatch> onLost,
      Consumer<Problem> onProblem) {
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
          EventBatch lost = new EventBatch(layout);
          implied.forEach((index, delete) -> {
            if (!saved.get(index)) {
              lost.add(delete);
              saved.set(index);
            }
          });
          if (visible.cardinality() == events.size()) {
            onDeleted.run();
          } else if (saved.cardinality() == events.size() && lost.size() > 0) {
            onLost.accept(lost);
          } else if (saved.cardinality() == events.size()) {
            onProblem.accept(notVisibleYet());
          } else {
            int first = saved.nextClearBit(0);
            int position = positions.getInt(first);
            int[] later =
                IntStream.range(first + 1, events.size())
                    .filter(i -> !saved.get(i))
                    .map(positions::getInt)
                    .toArray();
            onProblem.accept(
                new Problem(400, "event " + position + ": " + LACKS_DELETE, position, "erased")
                    .alsoAt(later));
          }
        },
        silent ->
            onProblem.accept(new Problem(503, silent + " did not answer: send the request again")));
  }

  public static Problem notVisibleYet() {
    return new Problem(
        503, "the delete of an erased post is not visible yet: send the request again");
  }
}
