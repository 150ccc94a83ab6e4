package feedshift.gateway.hot;

import feedshift.core.event.Counters.Subject;
import feedshift.core.event.PostState;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.SecretHash;
import java.util.Arrays;

/** A reusable holder for a post, user or restaurant, with what a page shows of it. */
final class Item {
  /** A post's or a restaurant's counters, or a user's first three, which count posts. */
  static final int COUNTS = 3;

  /** These stand in the place of a post's id, which is never negative. */
  static final long USER = -1;

  static final long RESTAURANT = -2;

  static final byte[] NO_STATE = {};

  /** The user, the restaurant, or the post's author. */
  long key;

  long post;
  long hash;
  final long[] counts = new long[COUNTS];

  /** A {@link PostState}. The array itself never changes, so it may be shared. */
  byte[] state = NO_STATE;

  /** The number of the first cut that is known to have this value. */
  long since;

  static long postOf(Subject subject, long post) {
    return switch (subject) {
      case USER -> USER;
      case RESTAURANT -> RESTAURANT;
      case POST -> post;
    };
  }

  static long hash(long key, long post) {
    return SecretHash.of(key, post);
  }

  /** A gateway copies a sibling's {@link KeyFilter}, so this one is the same on all. */
  static long filterHash(long key, long post) {
    return Bytes.mix(key, post);
  }

  long filterHash() {
    return filterHash(key, post);
  }

  /** Names another key, with the value that it has before any event. */
  Item name(long key, long post) {
    this.key = key;
    this.post = post;
    hash = hash(key, post);
    return clear();
  }

  Item clear() {
    Arrays.fill(counts, 0);
    state = NO_STATE;
    since = 0;
    return this;
  }

  /** Takes the first of a subject's counters, which start at a place in {@code from}. */
  Item count(long[] from, int at, Subject subject) {
    System.arraycopy(from, at, counts, 0, Math.min(COUNTS, subject.slots()));
    return this;
  }

  static byte[] merge(byte[] state, byte[] other) {
    if (state.length == 0 || other.length == 0) {
      return state.length == 0 ? other : state;
    }
    ByteWriter merged = new ByteWriter(state.length + other.length);
    PostState.merge(new ByteReader(state), new ByteReader(other), merged);
    return merged.toArray();
  }

  /** States are compared as digests compare them, since only one may have trimmed its post. */
  boolean hasValueOf(Item other) {
    return Arrays.equals(counts, other.counts)
        && (Arrays.equals(state, other.state)
            || (state.length > 0 && other.state.length > 0 && stateHash() == other.stateHash()));
  }

  private long stateHash() {
    return PostState.hash(state, 0, state.length);
  }

  void write(ByteWriter out) {
    out.putLong(key).putLong(post).putSized(state);
    for (long count : counts) {
      out.putVarLong(count);
    }
  }

  Item read(ByteReader in) {
    name(in.getLong(), in.getLong()).state = in.getSized();
    for (int i = 0; i < COUNTS; i++) {
      counts[i] = in.getVarLong();
    }
    return this;
  }

  /** It has no text, so it may be logged. */
  @Override
  public String toString() {
    String name =
        post == USER
            ? "user " + key
            : post == RESTAURANT ? "restaurant " + key : "post " + key + ":" + post;
    return name + " with " + Arrays.toString(counts) + " and " + state.length + " bytes of state";
  }
}
