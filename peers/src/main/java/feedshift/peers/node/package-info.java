/**
 * {@code feedshift bench node}: the costs of one store node at full scale.
 *
 * <p>{@link NodeBench} is the command. Each {@link Release} plans a cluster, of which a {@link
 * Part} is loaded into a {@link NodeProcess}. A {@link NodeRun} takes that node through its life,
 * while {@link StandInLog}, {@link StandInControl} and {@link PageReads} play the rest of the
 * cluster over the wire. What they send and expect comes from {@link ChangeFile}s and {@link
 * PageFile}s.
 */
package feedshift.peers.node;
