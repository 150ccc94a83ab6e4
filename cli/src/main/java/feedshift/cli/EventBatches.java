package feedshift.cli;

import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Cuts NDJSON, plain or gzip, into requests within the gateway's limits. */
final class EventBatches {
  static final int MAX_EVENTS = 5000;
  static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int BATCH_BYTES = 2 << 20;
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream in;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int end;
  private final ByteWriter line = new ByteWriter();
  private long lineNumber;
  private boolean lineIsWaiting;

  /** A request's body, and the number that each of its lines has in the file. */
  record Batch(byte[] body, long[] lines) {
    /** For each event, the index of its first line. Pretty-printed ones span several. */
    int[] eventStarts() {
      IntArrayList starts = IntArrayList.of(0);
      int lineIndex = 0;
      int depth = 0;
      boolean inString = false;
      for (int at = 0; at < body.length - 1; at++) {
        switch (body[at]) {
          case '\\' -> at++;
          case '"' -> inString = !inString;
          case '{' -> depth += inString ? 0 : 1;
          case '}' -> depth -= inString ? 0 : 1;
          case '\n' -> {
            lineIndex++;
            if (depth == 0) {
              starts.add(lineIndex);
            }
          }
          default -> {}
        }
      }
      return starts.toIntArray();
    }
  }

  EventBatches(InputStream source) throws IOException {
    InputStream raw =
        new BufferedInputStream(source) {
          // Gzip looks for a further member only if bytes are available, and a pipe may be late.
          @Override
          public synchronized int available() {
            return 1;
          }
        };
    raw.mark(GZIP_MAGIC.length);
    boolean gzip = Arrays.equals(raw.readNBytes(GZIP_MAGIC.length), GZIP_MAGIC);
    raw.reset();
    in = gzip ? new GZIPInputStream(raw, buffer.length) : raw;
  }

  /** The next batch, or null at the end. */
  @Nullable Batch next() throws IOException {
    ByteWriter body = new ByteWriter();
    LongArrayList lines = new LongArrayList();
    while (lineIsWaiting || readLine()) {
      int start = contentStart();
      lineIsWaiting = endsBeforeLine(start, lines.size(), body.size() + line.size());
      if (lineIsWaiting) {
        break;
      }
      if (start < line.size()) {
        body.put(line.array(), start, line.size() - start).putByte('\n');
        lines.add(lineNumber);
      }
    }
    return lines.isEmpty() ? null : new Batch(body.toArray(), lines.toLongArray());
  }

  /** Whether a batch of so many lines must end before one that would bring it to this size. */
  static boolean isFull(int lines, int bytesWithNext) {
    return lines >= MAX_EVENTS || (lines > 0 && bytesWithNext > BATCH_BYTES);
  }

  /** A pretty-printed event must not be split, so a full batch waits for the next one's start. */
  private boolean endsBeforeLine(int start, int lines, int bytesWithLine) {
    if (start < line.size() && line.array()[start] == '{') {
      return isFull(lines, bytesWithLine);
    }
    return lines == 2 * MAX_EVENTS || bytesWithLine >= MAX_REQUEST_BYTES;
  }

  private int contentStart() {
    byte[] bytes = line.array();
    int mark = BYTE_ORDER_MARK.length;
    int at =
        line.size() >= mark && Arrays.equals(bytes, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    while (at < line.size() && (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r')) {
      at++;
    }
    return at;
  }

  private boolean readLine() throws IOException {
    line.clear();
    lineNumber++;
    while (position < end || fill()) {
      int start = position;
      while (position < end && buffer[position] != '\n') {
        position++;
      }
      line.put(buffer, start, position - start);
      if (line.size() >= MAX_REQUEST_BYTES) {
        throw Failure.failed(
            "line " + lineNumber + " is longer than 8 MiB; put one event on each line");
      }
      if (position < end) {
        position++;
        return true;
      }
    }
    return line.size() > 0;
  }

  private boolean fill() throws IOException {
    position = 0;
    try {
      end = Math.max(0, in.read(buffer));
    } catch (EOFException e) {
      throw Failure.failed("the gzip data is cut short at line " + lineNumber);
    }
    return end > 0;
  }
}
