package feedshift.log.serve;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.event.EventView;
import feedshift.log.identity.IdentityIndex;
import feedshift.log.identity.IdentityIndex.Found;
import feedshift.log.identity.IdentityMatches;
import feedshift.log.identity.IndexKeeper;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.log.partition.SizedEvents;
import feedshift.log.partition.StreamChecksum;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers {@link LogApi#KNOWN} and {@link LogApi#CHECKSUMS}, which only read one replica. */
public record Lookups(
    Partition partition,
    Loop loop,
    RecentEntries recent,
    LogReader reader,
    IndexKeeper indexKeeper,
    OwnWritesService ownWrites) {
  public CompletableFuture<LogApi.Known> known(LogApi.KnownQuery query) {
    SizedEvents events = SizedEvents.checked(query.events(), partition);
    // Once the entries in doubt are settled, the index has all that this replica acknowledged.
    return ownWrites.saved().thenComposeAsync(_ -> lookUp(events, null), loop);
  }

  public CompletableFuture<LogApi.Checksums> checksums(LogApi.ChecksumsQuery query) {
    Place place = query.place();
    if (!recent.committed().place().holds(place)) {
      throw new Refused(Refused.Reason.NOT_READY, "the replica has not committed " + place);
    }
    return partition.read(
        partition.host().workers(),
        () -> new LogApi.Checksums(checksum(Dc.EAST, place), checksum(Dc.WEST, place)));
  }

  private CompletableFuture<LogApi.Known> lookUp(SizedEvents events, @Nullable Found old) {
    if (!indexKeeper.isComplete()) {
      throw IdentityIndex.rebuilding();
    }
    byte[] saved = new byte[events.count()];
    ByteReader in = new ByteReader(events.bytes());
    EventView event = new EventView();
    IdentityMatches sightings = new IdentityMatches();
    try (IdentityIndex.Reader index = indexKeeper.index().reader()) {
      if (index.needsOld(events, false, old)) {
        IdentityIndex current = indexKeeper.index();
        return partition
            .read(partition.host().diskReaders(), () -> current.lookUpOld(events, false))
            .thenComposeAsync(found -> lookUp(events, found), loop);
      }
      for (int i = 0; i < saved.length; i++) {
        sightings.reset(event.wrapNext(in));
        index.find(event.actor(), event.id(), old, sightings);
        saved[i] = (byte) (sightings.isAtHome() || sightings.isMirrored() ? 1 : 0);
      }
    }
    return CompletableFuture.completedFuture(new LogApi.Known(saved));
  }

  private long checksum(Dc stream, Place place) {
    long position = place.position(stream);
    return position == 0 ? StreamChecksum.OF_NO_EVENTS : reader.checksumAt(stream, position);
  }
}
