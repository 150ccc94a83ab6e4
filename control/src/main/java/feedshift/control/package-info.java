/**
 * The control role: cuts, the visible cut and the move. {@link ControlRole} is one replica, and a
 * {@link Leader} connects the {@link Controller}, which only decides, to the log and the network.
 *
 * <ul>
 *   <li>The record: each {@link Decision} adds to the {@link Ledger}, which holds the newest cut,
 *       every {@link Shard} and the {@link Probation}. What store nodes report stays in the {@link
 *       Fleet}.
 *   <li>Trust: the {@link Warden} records an {@link Origin}, which says whether the data center may
 *       answer. {@link Pairing} judges it by the other one, and {@link Refilling} ends a refill.
 *   <li>Cuts: the {@link CutPlanner} picks the next, {@link VisibleTarget} picks the one to show,
 *       and the {@link VisiblePublisher} spreads it to each {@link VisibleRegister}.
 *   <li>The move: {@link Commands} records the operator's wish, and {@link Move} lists every
 *       transition. {@link Preflight}, {@link feedshift.control.flow.FlowControl}, {@link
 *       Verifier}, {@link Trial} and {@link Brake} guard it, and {@link Participants} says which
 *       copies it waits for. A {@link Comparison} is a verification's verdict, and {@link
 *       FinalChecks} puts one just before each cutover, as {@link Handover} does for a rollback.
 *       The {@link Arbiter} lets the log decide between stores that differ.
 *   <li>Planning: the {@link Forecast} models the work that is left, and {@link TimeLeft} times it.
 *   <li>Placement: the {@link Balancer} chooses a shard's {@link Seats}, and {@link Relocation}
 *       brings its copies there.
 * </ul>
 */
package feedshift.control;
