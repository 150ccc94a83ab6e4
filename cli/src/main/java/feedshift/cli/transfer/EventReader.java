package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import feedshift.core.event.ExportStamp;
import feedshift.runtime.ByteWriter;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events in a file, plain or gzip: JSON objects one after another, or in arrays. It only
 * matches braces and quotes. The gateway judges the events, so they must reach it byte for byte.
 */
final class EventReader {
  private static final int MAX_EVENT_BYTES = 4 << 20;
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final int END = -1;
  private static final int PAUSE = -2;
  private static final String CUT_SHORT =
      "the gzip data is cut short. Use another copy, or unpack this one with gunzip -c and import"
          + " the lines that you trust";

  /** Says whether to read on when the bytes at hand are used up. */
  interface Patience {
    boolean readsOn() throws IOException;
  }

  private final String file;
  private final Consumer<ExportStamp> onStamp;
  private final RoundedIds numbers;
  private final BufferedInputStream source;
  private final @Nullable GzipDamage damage;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteWriter text = new ByteWriter();
  private @Nullable InputStream in;
  private int position;
  private int end;
  private long given;
  private @Nullable String flaw;
  private long line = 1;
  private boolean inArray;
  private long element;
  private boolean hasEnded;
  private Patience patience = () -> true;

  /** How far the event in {@link #text} is read. The depth is 0 between events. */
  private int depth;

  private long firstLine;
  private boolean inString;
  private boolean escaped;
  private int digits;

  /** {@code file} is as in {@link InputEvent}. Nothing is read past known damage. */
  EventReader(
      InputStream source,
      @Nullable GzipDamage damage,
      String file,
      Consumer<ExportStamp> onStamp,
      RoundedIds numbers) {
    this.source = new BufferedInputStream(source, buffer.length);
    this.damage = damage;
    this.file = file;
    this.onStamp = onStamp;
    this.numbers = numbers;
  }

  /** The next event, or null at the end. */
  @Nullable InputEvent next() {
    return next(() -> true);
  }

  /** The same, but also null if patience runs out first. The next call goes on from there. */
  @Nullable InputEvent next(Patience patience) {
    this.patience = patience;
    if (depth > 0) {
      return readEvent();
    }
    for (int next = skipBlanks(); next != END; next = skipBlanks()) {
      if (next == PAUSE) {
        return null;
      }
      if (next == '{') {
        text.putByte('{');
        firstLine = line;
        depth = 1;
        return readEvent();
      }
      if (next == '[' && !inArray) {
        inArray = true;
        element = 0;
      } else if (next == ']' && inArray) {
        inArray = false;
      } else if (!(next == ',' && inArray) && !skipsByteOrderMark(next)) {
        throw failure(line, notAnEvent(next));
      }
    }
    if (inArray) {
      throw failure(line, "the input is cut short inside an array");
    }
    hasEnded = true;
    return null;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Returns the first byte that is not white space. An empty export's stamp is a blank line. */
  private int skipBlanks() {
    while (true) {
      if (pauses()) {
        return PAUSE;
      }
      int next = read();
      if (next == ' ' || next == '\t') {
        (text.size() < MAX_EVENT_BYTES ? text : text.clear()).putByte(next);
        continue;
      }
      noteStampBefore(text.size());
      text.clear();
      if (next == '\n') {
        line++;
      } else if (next != '\r') {
        return next;
      }
    }
  }

  private @Nullable InputEvent readEvent() {
    while (depth > 0) {
      if (pauses()) {
        return null;
      }
      if (position == end && !fill()) {
        throw failure(firstLine, "the event has no last brace, or the input is cut short");
      }
      int start = position;
      int at = start;
      while (at < end && depth > 0) {
        byte next = buffer[at++];
        if (inString) {
          if (next == '\n') {
            throw failure(line, "the line ends inside a string");
          }
          inString = escaped || next != '"';
          escaped = !escaped && next == '\\';
        } else if (next >= '0' && next <= '9') {
          digits++;
        } else {
          if (digits >= RoundedIds.FEWEST_DIGITS) {
            text.put(buffer, start, at - start);
            start = at;
            numbers.note(text.array(), text.size() - 1 - digits, digits, file, line);
          }
          digits = 0;
          inString = next == '"';
          depth += next == '{' ? 1 : next == '}' ? -1 : 0;
          line += next == '\n' ? 1 : 0;
        }
      }
      text.put(buffer, start, at - start);
      position = at;
      if (text.size() > MAX_EVENT_BYTES) {
        throw failure(firstLine, "the event has no last brace, or is longer than 4 MiB");
      }
    }
    noteStampBefore(text.size() - 1);
    InputEvent event = new InputEvent(file, firstLine, inArray ? ++element : 0, text.toArray());
    text.clear();
    return event;
  }

  private boolean pauses() {
    try {
      return position == end && source.available() == 0 && !patience.readsOn();
    } catch (IOException e) {
      throw unreadable(String.valueOf(e.getMessage()));
    }
  }

  private void noteStampBefore(int index) {
    ExportStamp stamp = ExportStamp.endingAt(text.array(), index);
    if (stamp != null) {
      onStamp.accept(stamp);
    }
  }

  /** Files that were joined may each have begun with one. */
  private boolean skipsByteOrderMark(int first) {
    return first == 0xef && read() == 0xbb && read() == 0xbf;
  }

  private static String notAnEvent(int first) {
    if (first == 0xff || first == 0xfe) {
      return "the input is UTF-16: convert it with iconv -f UTF-16 -t UTF-8";
    }
    return "an event must start with {, not with %s: import takes JSON objects, plain or gzip"
        .formatted(first > ' ' && first < 0x7f ? Character.toString(first) : "byte " + first);
  }

  private int read() {
    return position < end || fill() ? buffer[position++] & 0xff : END;
  }

  private boolean fill() {
    if (damage != null && given >= damage.soundBytes()) {
      throw unreadable(damage.describe());
    }
    if (flaw != null) {
      throw unreadable(flaw);
    }
    long sound = damage == null ? Long.MAX_VALUE : damage.soundBytes();
    try {
      if (in == null) {
        in = decompressed();
      }
      position = 0;
      end = Math.max(0, in.read(buffer, 0, (int) Math.min(buffer.length, sound - given)));
      given += end;
      return end > 0;
    } catch (IOException e) {
      flaw = e instanceof EOFException ? CUT_SHORT : String.valueOf(e.getMessage());
      // The decoder has counted what it put in the buffer before it failed.
      end = in instanceof GzipCompressorInputStream gzip ? (int) (gzip.getBytesRead() - given) : 0;
      given += end;
      if (end == 0) {
        throw unreadable(flaw);
      }
      return true;
    }
  }

  /** Leaves the stream, which must support marks, where it was. */
  static boolean isGzip(InputStream source) throws IOException {
    source.mark(GZIP_MAGIC.length);
    byte[] start = source.readNBytes(GZIP_MAGIC.length);
    source.reset();
    return Arrays.equals(start, GZIP_MAGIC);
  }

  /** The JDK's decoder would ignore whatever follows a gzip member and is not another. */
  private InputStream decompressed() throws IOException {
    return isGzip(source)
        ? GzipCompressorInputStream.builder()
            .setInputStream(source)
            .setDecompressConcatenated(true)
            .get()
        : source;
  }

  /** A decoder fails a whole buffer at a time, so the flaw may lie some lines further on. */
  private Failure unreadable(String why) {
    return Failure.failed("at or after line " + InputEvent.place(file, line) + ": " + why);
  }

  private Failure failure(long atLine, String what) {
    return Failure.failed("line " + InputEvent.place(file, atLine) + ": " + what);
  }
}
