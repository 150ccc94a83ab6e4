# A surge that spans the end of a long partition fails reads abroad (open)

## Found by

An independent test of the operator's tasks, by a model.

## How it showed

After 63 s apart, 300 callers began to send batches, 2 s before the heal. The west then refused reads for 31 s. After a partition of 10 s it refused none.

## Cause

After a minute apart, a gateway takes any batch after 1 s, since the other side may be out for days. That ends only after 5 s without [a cutback](live-batches-fail-reads-abroad.md), which the surge itself prevents.

## Why it is not fixed

Ending that state at the heal would hold all batches to the rate from before the outage, and refuse ordinary traffic for a catch-up that may take hours.
A fix needs a usual rate that goes on being learned in a long partition. That has not been tried.

## Test

`faults/surge_after_a_long_partition_fails_reads_abroad.py`, which fails.
