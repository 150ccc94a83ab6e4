package feedshift.client;

import java.util.List;

/**
 * What became of some events. Those that were saved by an attempt whose answer was lost count as
 * duplicates.
 *
 * @param conflicts the places of the events that were not saved, since their identity was saved
 *     before with other content
 */
public record Receipt(int saved, int duplicates, List<Integer> conflicts) {}
