package feedshift.core.event;

import com.dynatrace.hash4j.hashing.Hashing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A post without the text that an edit has replaced. In place of the text it keeps what the two
 * hashes of a post need, so it ranks and digests as the whole post does. That follows the event's
 * last field, where readers of events do not look.
 *
 * @param contentHash that of the whole post
 * @param flaw 0 unless the kept bytes have changed since they were written
 * @param hashState the hash function's state after it has read the whole post, with its size
 */
record TrimmedPost(long contentHash, long flaw, byte[] hashState) {
  /** Writes the post, sized and trimmed. False if that would save nothing. */
  static boolean tryWrite(EventView post, ByteWriter out) {
    if (!post.type().isPost() || post.isErased() || post.trailer().hasRemaining()) {
      return false;
    }
    ByteWriter whole = new ByteWriter().putSized(post.array(), post.offset(), post.length());
    ByteWriter kept = new ByteWriter();
    post.toEvent().withText(null).write(kept);
    kept.putLong(post.contentHash())
        .putSized(
            Hashing.xxh3_64().hashStream().putBytes(whole.array(), 0, whole.size()).getState());
    kept.putLong(Event.contentHash(kept.array(), 0, kept.size()));
    if (kept.size() >= post.length()) {
      return false;
    }
    out.putSized(kept.array(), 0, kept.size());
    return true;
  }

  /** Null for a whole post, and for any other event. */
  static @Nullable TrimmedPost of(EventView event) {
    ByteReader in = event.trailer();
    if (!in.hasRemaining()) {
      return null;
    }
    long contentHash = in.getLong();
    byte[] hashState = in.getSized();
    long found = Event.contentHash(event.array(), event.offset(), event.length() - Long.BYTES);
    return new TrimmedPost(contentHash, in.getLong() ^ found, hashState);
  }

  /** The hash of the whole post and the bytes after it. A flaw changes it, so digests show one. */
  long hashFollowedBy(ByteReader rest) {
    return flaw != 0
        ? flaw
        : Hashing.xxh3_64()
            .hashStreamFromState(hashState)
            .putBytes(rest.array(), rest.position(), rest.remaining())
            .getAsLong();
  }
}
