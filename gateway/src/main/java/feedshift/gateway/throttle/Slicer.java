package feedshift.gateway.throttle;

import feedshift.core.api.FlowApi.Load;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.flow.Window;
import feedshift.gateway.parse.CloseEvents;
import feedshift.gateway.parse.EventBatch;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Cuts a bulk write into slices that keep its order. */
final class Slicer {
  /** A live write may have to wait for one slice to be synced, so a slice is not large. */
  private static final int SLICE_BYTES = 1 << 20;

  /** Some consecutive events of the request. */
  record Slice(List<EventBatch.Part> parts, int events, int bytes, long weight) {}

  /** See {@link Window#kindOf}. */
  final int kind;

  private final EventBatch batch;
  private final FanOutSampler.Weights weights;

  /** For each event, the index of its part. */
  private final int[] partOf;

  private final ByteReader[] unread;
  private int next;

  Slicer(EventBatch batch, FanOutSampler.Weights weights) {
    this.batch = batch;
    this.weights = weights;
    kind = weights.kind();
    partOf = new int[batch.size()];
    unread = new ByteReader[batch.parts().size()];
    for (int index = 0; index < unread.length; index++) {
      EventBatch.Part part = batch.parts().get(index);
      unread[index] = new ByteReader(part.events().array(), 0, part.events().size());
      for (int i = 0; i < part.positions().size(); i++) {
        partOf[part.positions().getInt(i)] = index;
      }
    }
  }

  boolean isDone() {
    return next == partOf.length;
  }

  /**
   * Takes the next events: at least one, and as many as have the given weight. A popular author's
   * run of posts stays together, since stores limit it with references only if it comes in one
   * step. In small parts it would take several times the work and the memory.
   *
   * @param mostOfARun the weight at which even such a run is cut
   */
  Slice next(long most, long mostOfARun) {
    EventBatch.Part[] parts = new EventBatch.Part[unread.length];
    List<EventBatch.Part> used = new ArrayList<>();
    int first = next;
    int bytes = 0;
    EventView event = new EventView();
    long weight = 0;
    long author = 0;
    int run = 0;
    for (; bytes < SLICE_BYTES && !isDone(); next++) {
      boolean endsRun = run >= FanOutSampler.MOST_ENTRIES || weight >= mostOfARun;
      if (weight >= most && (endsRun || !isPopularPostNext(author))) {
        break;
      }
      int index = partOf[next];
      if (parts[index] == null) {
        int partition = batch.parts().get(index).partition();
        parts[index] = new EventBatch.Part(partition, new ByteWriter(1024), new IntArrayList());
        used.add(parts[index]);
      }
      event.wrapNext(unread[index]);
      parts[index].events().putSized(event.array(), event.offset(), event.length());
      parts[index].positions().add(next);
      Load load = Load.of(event.type());
      weight += weightOf(load, load.units(event.length()));
      if (event.type() == EventType.CLOSE) {
        weight += weightOf(CloseEvents.LOAD, Objects.requireNonNull(batch.closes()).unitsAt(next));
      }
      run = event.actor() == author ? run + 1 : 1;
      author = event.actor();
      bytes += event.length();
    }
    return new Slice(used, next - first, bytes, weight);
  }

  private long weightOf(Load load, int units) {
    return units * (long) (load.assumedNanos * weights.perLoad()[load.ordinal()]);
  }

  private boolean isPopularPostNext(long author) {
    ByteReader events = unread[partOf[next]];
    EventView event = new EventView();
    event.wrapNext(new ByteReader(events.array(), events.position(), events.remaining()));
    return event.actor() == author && event.type().isPost() && weights.popular().contains(author);
  }
}
