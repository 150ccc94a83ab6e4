/**
 * A gateway's part of the flow control. {@link WriteThrottle} has a {@link Lane} for live writes
 * and one for bulk writes, which {@link FanOutSampler} weighs and {@link Slicer} cuts up. When a
 * lane's window is full, callers take turns in its {@link FairQueue}.
 */
package feedshift.gateway.throttle;
