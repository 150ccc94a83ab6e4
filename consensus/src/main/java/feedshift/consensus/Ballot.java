package feedshift.consensus;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's term and vote, stored with the members that it belongs to. */
final class Ballot {
  static final int NO_VOTE = -1;
  private static final int VERSION = 1;
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);
  private static final Logger LOG = LoggerFactory.getLogger(Ballot.class);

  record Saved(int[] members, int term, int vote) {}

  private final SmallFile<Saved> file;
  private Saved saved;

  Ballot(Disk folder, Group group) {
    file = new SmallFile<>(folder, "ballot", VERSION, CODEC);
    int[] members = Arrays.stream(group.members()).sorted().toArray();
    Saved found = null;
    try {
      found = file.read();
    } catch (DamagedData e) {
      LOG.warn("{}: {}; the other members will supply the term", group, e.getMessage());
    }
    saved = found != null ? found : new Saved(members, 0, NO_VOTE);
    if (!Arrays.equals(saved.members(), members)) {
      throw new IllegalStateException(
          "%s was formed by nodes %s, but the cluster file now gives it nodes %s: restore the file's order of nodes"
              .formatted(group, Arrays.toString(saved.members()), Arrays.toString(members)));
    }
  }

  int term() {
    return saved.term();
  }

  int vote() {
    return saved.vote();
  }

  void replaceDurably(int term, int vote) {
    Saved next = new Saved(saved.members(), term, vote);
    file.replaceDurably(next);
    saved = next;
  }
}
