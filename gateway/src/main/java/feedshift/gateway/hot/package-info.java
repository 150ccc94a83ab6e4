/**
 * A gateway's exact copy of the newest posts and their counters, which spares most pages their
 * gather. It is only a cache: a miss is always safe. See journal/hot-set.md.
 *
 * <ul>
 *   <li>{@link HotSet} is all that the rest of the gateway sees.
 *   <li>The data: {@link Contents} has {@link Item}s in an {@link ItemTable} as of one cut, and the
 *       {@link CutChanges} of the cuts after it. Readers see it through a {@link Window}. A {@link
 *       KeyFilter} tells which keys no event has named.
 *   <li>Keeping it current: {@link CutFollower} runs a {@link ChangesFetch} for each cut.
 *   <li>Filling it: {@link WarmUp} after a start, mostly by a {@link SiblingCopy}, and {@link
 *       Prefetch} for new posts whose past is unknown.
 * </ul>
 */
package feedshift.gateway.hot;
