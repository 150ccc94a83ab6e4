/**
 * Checks a cluster's promises from the outside, over any transport.
 *
 * <p>A driver takes calls from {@link feedshift.harness.history.Traffic}, sends each to a gateway
 * of the call's data center, and hands every exchange back. It then ends its faults, resends what
 * is unanswered, waits for the data centers to catch up, and runs {@link
 * feedshift.harness.history.FinalReads}. {@link feedshift.harness.history.Checker} judges the whole
 * record. Nothing here reads a clock, starts a thread or is thread-safe.
 */
package feedshift.harness.history;
