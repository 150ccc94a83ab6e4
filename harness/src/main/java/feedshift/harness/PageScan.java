package feedshift.harness;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads a page that has exactly the usual form, in a third of Jackson's time. It looks at every
 * byte, and gives up at anything unusual, such as an escape, a space or a further field. So it
 * accepts nothing that Jackson would refuse, and never has to say what is wrong.
 */
final class PageScan {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final byte[] START = ascii("{'entries':[");
  private static final byte[] ID = ascii("{'id':'");
  private static final byte[] AUTHOR = ascii("','author':'");
  private static final byte[] TIME = ascii("','time':");
  private static final byte[] TYPE = ascii(",'type':'");
  private static final byte[] RESTAURANT = ascii(",'restaurant':'");
  private static final byte[] RATING = ascii(",'rating':");
  private static final byte[] URL = ascii(",'url':'");
  private static final byte[] TEXT = ascii(",'text':'");
  private static final byte[] LIKES = ascii(",'counters':{'post':{'likes':");
  private static final byte[] UNLIKES = ascii(",'unlikes':");
  private static final byte[] OF_AUTHOR = ascii("},'author':{'reviews':");
  private static final byte[] OF_RESTAURANT = ascii("},'restaurant':{'reviews':");
  private static final byte[] PHOTOS = ascii(",'photos':");
  private static final byte[] CHECKINS = ascii(",'checkins':");
  private static final byte[] END = ascii("}}}");
  private static final byte[] TOP = ascii(",'top':'");
  private static final byte[] NEXT = ascii(",'next':'");
  private static final byte[] NO_NEXT = ascii(",'next':null");

  private final Page page;
  private final byte[] in;
  private final int end;
  private int at;

  PageScan(Answer answer, Page page) {
    this.page = page;
    in = answer.body();
    end = answer.length();
  }

  /** Adds the entries to the page, without their strings. If it gives up, some may be there. */
  boolean readPage() {
    if (!skip(START)) {
      return false;
    }
    if (!skip(']')) {
      do {
        if (!readEntry()) {
          return false;
        }
      } while (skip(','));
      if (!skip(']')) {
        return false;
      }
    }
    if (skip(TOP) && !skipString()) {
      return false;
    }
    if (!skip(NO_NEXT)) {
      int start = at + NEXT.length;
      if (!skip(NEXT) || !skipString()) {
        return false;
      }
      page.setNext(new String(in, start, at - 1 - start, StandardCharsets.US_ASCII));
    }
    return skip('}') && at == end;
  }

  private boolean readEntry() {
    Page.Entry entry = page.addEntry();
    return (entry.id = after(ID)) >= 0
        && (entry.author = after(AUTHOR)) >= 0
        && (entry.time = after(TIME)) >= 0
        && skip(TYPE)
        && skipString()
        && (entry.restaurant = after(RESTAURANT)) >= 0
        && skip('"')
        && (!skip(RATING) || (entry.rating = number()) >= 0)
        && (!skip(URL) || skipString())
        && (!skip(TEXT) || skipString())
        && (entry.ofPost[Counter.LIKES.ordinal()] = after(LIKES)) >= 0
        && (entry.ofPost[Counter.UNLIKES.ordinal()] = after(UNLIKES)) >= 0
        && readPostings(OF_AUTHOR, entry.ofAuthor)
        && readPostings(OF_RESTAURANT, entry.ofRestaurant)
        && skip(END);
  }

  private boolean readPostings(byte[] opening, long[] into) {
    return (into[Counter.REVIEWS.ordinal()] = after(opening)) >= 0
        && (into[Counter.PHOTOS.ordinal()] = after(PHOTOS)) >= 0
        && (into[Counter.CHECKINS.ordinal()] = after(CHECKINS)) >= 0;
  }

  /** The number that follows the word, or a negative one. */
  private long after(byte[] word) {
    return skip(word) ? number() : -1;
  }

  /** Takes eight digits at a time while it can. A number that overflows comes out negative. */
  private long number() {
    int start = at;
    long value = 0;
    while (at + Long.BYTES <= end) {
      long word = (long) LONGS.get(in, at) - '0' * EACH_BYTE;
      if (((word | (word + 0x76 * EACH_BYTE)) & HIGH_BITS) != 0) {
        break;
      }
      word = (word * 10 + (word >>> 8)) & 0x00ff_00ff_00ff_00ffL;
      word = (word * 100 + (word >>> 16)) & 0x0000_ffff_0000_ffffL;
      value = value * 100_000_000 + ((word * 10_000 + (word >>> 32)) & 0xffff_ffffL);
      at += Long.BYTES;
    }
    for (; at < end && in[at] >= '0' && in[at] <= '9'; at++) {
      value = 10 * value + (in[at] - '0');
    }
    return at == start || at - start > 19 || (in[start] == '0' && at - start > 1) ? -1 : value;
  }

  /** Passes plain ASCII and its closing quote. */
  private boolean skipString() {
    while (at + Long.BYTES <= end) {
      long word = (long) LONGS.get(in, at);
      long odd =
          word
              | (word - ' ' * EACH_BYTE)
              | ((word ^ '"' * EACH_BYTE) - EACH_BYTE)
              | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE);
      if ((odd & HIGH_BITS) != 0) {
        break;
      }
      at += Long.BYTES;
    }
    while (at < end && in[at] >= ' ' && in[at] != '"' && in[at] != '\\') {
      at++;
    }
    return skip('"');
  }

  private boolean skip(byte[] word) {
    int after = at + word.length;
    boolean found = after <= end && Arrays.equals(in, at, after, word, 0, word.length);
    at = found ? after : at;
    return found;
  }

  private boolean skip(char ascii) {
    boolean found = at < end && in[at] == ascii;
    at += found ? 1 : 0;
    return found;
  }

  private static byte[] ascii(String json) {
    return json.replace('\'', '"').getBytes(StandardCharsets.US_ASCII);
  }
}
