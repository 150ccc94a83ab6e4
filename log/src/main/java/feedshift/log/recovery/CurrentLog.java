package feedshift.log.recovery;

import feedshift.core.config.Dc;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.RecentEntries;
import feedshift.log.partition.StreamChecksum;
import java.util.Arrays;

/** A partition's log of today, with which an old one is compared. Safe on any thread. */
public interface CurrentLog {
  /** A stream's checksum up to a position, or {@link StreamChecksum#UNKNOWN} past its end. */
  long checksumAt(Dc stream, long position);

  /** That of a replica on this node. */
  static CurrentLog of(RecentEntries recent, LogReader reader) {
    return (stream, position) ->
        position <= recent.committed().place().position(stream)
            ? reader.checksumAt(stream, position)
            : StreamChecksum.UNKNOWN;
  }

  /** Whether it is proven to have the same events up to a point. */
  default boolean holds(LogPoint point) {
    return Arrays.stream(Dc.values())
        .allMatch(stream -> {
          long position = point.place().position(stream);
          return position == 0
              || (point.checksum(stream) != StreamChecksum.UNKNOWN
                  && point.checksum(stream) == checksumAt(stream, position));
        });
  }
}
