package feedshift.log.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.ClusterVersion;
import feedshift.core.event.ErasedText;
import feedshift.core.event.EventView;
import feedshift.log.partition.Partition;
import feedshift.log.partition.Places;
import feedshift.log.serve.SharedReads;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Refused;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Answers questions about deleted posts from a replica's directory, away from the caller's thread.
 *
 * @param end how far the replica's log is committed
 * @param horizon the texts of the posts that are deleted within this place may be erased
 */
record ErasureLookups(Partition partition, DeadTexts texts, Place end, Place horizon) {
  private static final Duration COUNT_PATIENCE = Duration.ofSeconds(4);

  /** Its caller comes back after it has tried the other two replicas. */
  private static final Duration EXPORT_PATIENCE = Duration.ofSeconds(40);

  CompletableFuture<ErasureApi.Deletes> deletes(ErasureApi.DeletesQuery query) {
    if (!end.holds(query.visible())) {
      throw new Refused(
          Refused.Reason.NOT_READY, "the replica has not committed " + query.visible());
    }
    return read(() -> {
      List<ErasureApi.Delete> deletes = new ArrayList<>();
      EventView event = new EventView();
      for (ByteReader in = new ByteReader(query.events()); in.hasRemaining(); ) {
        if (texts.isDead(event.wrapNext(in), query.visible())) {
          deletes.add(ErasureApi.Delete.VISIBLE);
        } else {
          deletes.add(
              texts.isDead(event, end) ? ErasureApi.Delete.SAVED : ErasureApi.Delete.MISSING);
        }
      }
      return new ErasureApi.Deletes(deletes);
    });
  }

  /** A count that began before the question may lack a delete, so only its repeats join it. */
  CompletableFuture<ErasureApi.Waiting> waiting(
      ErasureApi.WaitingQuery query, Place clean, SharedReads reads) {
    Object asked = query.question() == 0 ? end : query.question();
    return reads
        .run(
            partition,
            new SharedReads.Read<>(
                List.of(texts, query.author(), clean, asked),
                partition.host().background(),
                COUNT_PATIENCE,
                texts.counting(query.author(), clean, end),
                _ -> Long.BYTES))
        .thenApply(ErasureApi.Waiting::new);
  }

  /**
   * Takes the texts out of an export's range that its files may yet hold. A repeat shares the
   * result only until the horizon moves, since it may have texts that are then erased.
   */
  CompletableFuture<LogApi.Events> forExport(
      Object asked, LogApi.EventsQuery query, LogApi.Events range, SharedReads reads) {
    return reads.run(
        partition,
        new SharedReads.Read<>(
            List.of(texts, asked, range.reached(), horizon),
            partition.host().background(),
            EXPORT_PATIENCE,
            () -> withoutDeadTexts(query, range),
            events -> events.events().length));
  }

  private LogApi.Events withoutDeadTexts(LogApi.EventsQuery query, LogApi.Events range) {
    // An export must hold or imply the delete of each erased post, or it could not be imported.
    Place limit = Places.min(horizon, query.to());
    Predicate<EventView> isDead = texts.deadIn(query.from(), range.reached(), limit);
    ByteWriter out = new ByteWriter(range.events().length);
    IntArrayList lostDeletes = new IntArrayList();
    EventView event = new EventView();
    for (ByteReader in = new ByteReader(range.events()); in.hasRemaining(); ) {
      if (event.wrapNext(in).isErased()
          && !texts.isDead(event, query.to())
          && texts.isDead(event, end)) {
        if (texts.isDead(event, horizon)) {
          throw new Refused(
              Refused.Reason.CUT_TOO_OLD, "a post was deleted and erased since the export began");
        }
        // The log had lost this delete, and has saved it again only after the export's cut.
        if (!partition.layout().isAtLeast(ClusterVersion.V0_10_0)) {
          throw new Refused(
              Refused.Reason.CUT_TOO_OLD,
              "an erased post was deleted again since the export began");
        }
        lostDeletes.add(out.size());
      }
      EventView line = isDead.test(event) ? ErasedText.shortest(event) : event;
      out.putSized(line.array(), line.offset(), line.length());
    }
    return new LogApi.Events(range.reached(), out.toArray(), lostDeletes.toIntArray());
  }

  private <T> CompletableFuture<T> read(Supplier<T> reading) {
    return partition.read(partition.host().background(), reading);
  }
}
