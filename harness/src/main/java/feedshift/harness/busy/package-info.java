/**
 * Brings the busy hosts of a cloud to one machine. {@link BusyRun} starts a {@link WideCluster} and
 * several load generators, and {@link Pauses} stops each process as its {@link Steal} says.
 */
package feedshift.harness.busy;
