package feedshift.gateway;

import feedshift.core.EventView;
import feedshift.core.ExportStamp;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one export as NDJSON, with a stamp on its first and last lines. Each chunk stops short of
 * its last line's end, so an export that breaks off between two chunks is not even valid JSON.
 */
final class ExportLines {
  private final ExportStamp.Start start;
  private long events;

  ExportLines(ExportStamp.Start start) {
    this.start = start;
  }

  byte[] add(byte[] sizedEvents) {
    ByteWriter out = new ByteWriter(2 * sizedEvents.length);
    JsonOut json = new JsonOut();
    EventView event = new EventView();
    for (ByteReader in = new ByteReader(sizedEvents); in.hasRemaining(); events++) {
      if (events > 0) {
        endLine(out, events == 1 ? new ExportStamp(start, null) : null);
      }
      EventJson.writeOpenEvent(json.clear(), event.wrapNext(in).toEvent());
      ByteBuffer line = json.view();
      out.put(line.array(), line.arrayOffset(), line.limit());
    }
    return out.toArray();
  }

  /** The last chunk. An export of no events is one blank line, which holds its stamp. */
  byte[] finish() {
    ByteWriter out = new ByteWriter();
    var end = new ExportStamp.End(ExportStamp.fingerprint(start.position()), events);
    endLine(out, new ExportStamp(events <= 1 ? start : null, end));
    return out.toArray();
  }

  /** The space before the brace tells {@code feedshift import} that an export wrote the line. */
  private void endLine(ByteWriter out, @Nullable ExportStamp stamp) {
    if (stamp == null) {
      out.putByte(' ');
    } else {
      stamp.writeTo(out);
    }
    if (events > 0) {
      out.putByte('}');
    }
    out.putByte('\n');
  }
}
