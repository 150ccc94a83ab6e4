package feedshift.gateway.export;

import feedshift.core.event.EventView;
import feedshift.core.event.ExportStamp;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.query.EventJson;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one export as NDJSON, with a stamp on its first and last lines. Each chunk stops short of
 * its last line's end, so an export that breaks off between two chunks is not even valid JSON.
 */
final class ExportLines {
  /** JSON takes up to six times the log's bytes, so a range is written in several chunks. */
  private static final int CHUNK_BYTES = 256 * 1024;

  private final ExportStamp.Start start;

  private long events;
  private long checksum;

  ExportLines(ExportStamp.Start start) {
    this.start = start;
  }

  /**
   * Takes the next chunk's worth of sized events.
   *
   * @param isDeleteLost whether the export lacks the delete of the erased event at an offset
   */
  byte[] add(ByteReader in, IntPredicate isDeleteLost) {
    ByteWriter out = new ByteWriter();
    JsonOut json = new JsonOut();
    EventView event = new EventView();
    while (in.hasRemaining() && out.size() < CHUNK_BYTES) {
      int offset = in.position();
      event.wrapNext(in);
      if (events > 0) {
        closeEvent(out, events == 1 ? new ExportStamp(start, null) : null).putByte('\n');
      }
      EventJson.writeOpenEvent(json.clear(), event);
      if (isDeleteLost.test(offset)) {
        json.name("delete_lost").bool(true);
      }
      ByteBuffer line = json.view();
      out.put(line.array(), line.arrayOffset(), line.limit());
      checksum += ExportStamp.hash(line.array(), line.arrayOffset(), line.limit());
      events++;
    }
    return out.toArray();
  }

  /** The last chunk. An export of no events is one blank line, which holds its stamp. */
  byte[] finish() {
    ByteWriter out = new ByteWriter();
    var end = new ExportStamp.End(ExportStamp.fingerprint(start.position()), events, checksum);
    if (events == 0) {
      new ExportStamp(start, end).writeTo(out);
    } else if (events == 1) {
      // With one stamp for both, damage to it would leave a file that passes for plain events.
      closeEvent(out, new ExportStamp(start, null));
      new ExportStamp(null, end).writeTo(out);
    } else {
      closeEvent(out, new ExportStamp(null, end));
    }
    return out.putByte('\n').toArray();
  }

  private static ByteWriter closeEvent(ByteWriter out, @Nullable ExportStamp stamp) {
    if (stamp == null) {
      ExportStamp.writeMark(out);
    } else {
      stamp.writeTo(out);
    }
    return out.putByte('}');
  }
}
