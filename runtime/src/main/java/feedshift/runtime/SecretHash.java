package feedshift.runtime;

import it.unimi.dsi.fastutil.longs.LongHash;
import it.unimi.dsi.fastutil.longs.LongOpenCustomHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The hash for every table in memory whose keys users choose. With a hash that they can compute,
 * they could put all keys into one slot, and make the table's work quadratic. It differs between
 * processes, so no such hash is stored or sent.
 */
public final class SecretHash {
  /** The program sets this property as it starts. A simulation does not, so that it repeats. */
  public static final String PROPERTY = "feedshift.hash.secret";

  private static final long SECRET = Bytes.mix(Long.getLong(PROPERTY, 0));

  /** For fastutil's sets and maps of ids. */
  public static final LongHash.Strategy IDS =
      new LongHash.Strategy() {
        @Override
        public int hashCode(long id) {
          return (int) of(id);
        }

        @Override
        public boolean equals(long one, long other) {
          return one == other;
        }
      };

  private SecretHash() {}

  /** Different ids have different hashes. */
  public static long of(long id) {
    return Bytes.mix(id ^ SECRET);
  }

  public static long of(long first, long second) {
    return Bytes.mix(of(first) + second);
  }

  /** A secret for the keys of a file, which stores it beside them. It is never 0. */
  public static long forStoredKeys() {
    return of(-1) | 1;
  }

  public static LongSet newSet() {
    return new LongOpenCustomHashSet(0, IDS);
  }
}
