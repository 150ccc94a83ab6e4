package feedshift.control.ledger;

import feedshift.core.api.Eras;

/**
 * The other data center's eras, as control's log has them. They are recorded before any cut takes
 * events of theirs, so no position that was used again is shown without the news of its loss.
 *
 * @param number counts these records
 * @param ownEra 0. Only release 0.9.3 reads it
 */
public record PeerEras(long number, Eras eras, long ownEra) {}
