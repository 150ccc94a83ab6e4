/**
 * Flow control. {@link FlowControl} shares the stores' time among writes, the mirror and background
 * work. It knows what the mirror holds from {@link MirroredWork}, paces backfills with {@link
 * BackgroundPace}, and watches {@link ListMemory}. Nothing here touches a clock, the network or a
 * disk.
 */
package feedshift.control.flow;
