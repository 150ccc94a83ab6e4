package feedshift.views.optional;

import feedshift.runtime.Bytes;

/**
 * Spreads the subjects of different users over a view's rows. With a public hash, a user could
 * choose an id that lands in the row of someone else's subject. See journal/keyed-views.md.
 *
 * @param key the secret of the view's edition, or 0 for the public hash
 */
public record OwnerHash(long key) {
  /** Gateways name rows by this one, so they need not know which edition serves. */
  public static final OwnerHash PUBLIC = new OwnerHash(0);

  /** Stands for the owner of a row that no hash has placed. */
  static final long NOBODY = -1;

  /** One round of the mixer passes some differences between ids on, whatever the key. */
  long of(long owner) {
    return key == 0
        ? Bytes.mix(owner)
        : Bytes.mix(Bytes.mix(Bytes.mix(owner ^ key) + key) ^ Long.rotateLeft(key, Integer.SIZE));
  }

  /** Subjects of one owner never share a row. */
  public long rowOf(long owner, long subject) {
    return (of(owner) + subject) & Long.MAX_VALUE;
  }

  /** The row that holds what the {@link #PUBLIC} hash has in another. */
  public long moved(long publicRow, long owner) {
    return owner == NOBODY ? publicRow : rowOf(owner, publicRow - PUBLIC.of(owner));
  }
}
