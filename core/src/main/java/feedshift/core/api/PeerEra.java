package feedshift.core.api;

import org.jspecify.annotations.Nullable;

/**
 * The other data center's newest era that control has on record. It comes with positions in that
 * side's streams, all of which have their events in it.
 *
 * @param records how many times control has recorded that side's eras. Ids order only one history
 * @param id 0 if there is no record, or the node that passed it on does not say
 */
public record PeerEra(long records, long id) {
  public static final PeerEra NONE = new PeerEra(0, 0);

  /** This, or the other if that is better informed. */
  public PeerEra orLater(@Nullable PeerEra other) {
    if (other == null) {
      return this;
    }
    return other.records > records || (other.records == records && other.id > id) ? other : this;
  }
}
