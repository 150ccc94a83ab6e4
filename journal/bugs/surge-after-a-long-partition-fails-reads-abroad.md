# A surge that spans the end of a long partition fails reads abroad (partly fixed)

The [flow control of 0.9.0](../flow-control.md) replaced the code that this page describes, and its script has passed since. The rest of the page is from before that.

## Found by

An independent test of the operator's tasks, by a model.

## How it showed

After 63 s apart, 300 callers began to send batches, 2 s before the heal. The west then refused reads for 31 s, which was as long as the surge lasted. After a partition of 10 s it refused none.

## Cause

After a minute apart, a gateway takes any batch after 1 s, since the other side may be out for days. That ended only after 5 s without [a cutback](live-batches-fail-reads-abroad.md), which the surge itself prevented.

## Fix

After that minute a gateway learns its usual rate again. When the link returns, batches get the limit of a short partition's catch-up, at that rate and the other side's earlier one.
If the cutback then stays full for a minute, nothing is refused, as before. So a catch-up of hours caps no traffic.

The first try learned all but the last 3 s, and the west still refused reads for 32 s. On four busy cores the link came back 13 s after the surge began, so the surge had become usual. Traffic now counts after 30 s.

## Cost

Batches that more than doubled in about the partition's last minute may get 429 in the catch-up's first minute.

## What was left

The script still failed, with 18 s. Reads now return while the surge goes on, but what the east took before the heal outlasts the catch-up. A surge that began a minute or more before the heal is usual, and is not held.
Holding it in the partition would mean refusals during an outage of any length. That the refusals end after a minute is what bounds the harm of a wrong usual rate, so this was not tried.

## Test

`LiveBatchesTest.theEndOfALongPartitionHoldsASurgeButNotTheTrafficThatGrewInIt` and the case after it. `faults/overload/surge_after_a_long_partition_fails_reads_abroad.py` shows it on real processes.
