package feedshift.views.directory;

import feedshift.runtime.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Names a row for a post. A row's key is one number, and a post's identity is two. With a quick
 * hash, a user could choose an id that lands in the row of someone else's post. Copies must agree
 * on the row without a secret, so this takes a hash that cannot be inverted.
 */
public final class PostRow {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(PostRow::sha256);

  private PostRow() {}

  /** It is stored, so it never changes. */
  public static long of(long author, long id) {
    byte[] identity = new byte[2 * Long.BYTES];
    Bytes.setLong(identity, 0, author);
    Bytes.setLong(identity, Long.BYTES, id);
    return Bytes.getLong(SHA_256.get().digest(identity), 0) & Long.MAX_VALUE;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
