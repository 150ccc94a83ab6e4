# Heavy live writes in a partition fail the other side's reads (open)

## Found by

The full-scale runs in [catching up](../catching-up.md), and then a script on one machine, by a model.

## How it showed

On four cores, the east took 959,300 follows in small requests during 55 s apart. The west needed 25 s where 10 are promised, and refused reads for 15 s. No answer was wrong.

## Cause

Only bulk writes are slowed in a partition. Live writes that take more than about a sixth of the stores' time leave more work than fits in 10 s.

## Fix

None was tried. Holding live writes to that share would refuse writes in a partition, which are promised too. Answering with `Feedshift-Behind` for as long as the catch-up moves would end the failed reads, but not the delay.

## Test

`faults/heavy_live_writes_in_a_partition_fail_reads_abroad.py` fails, in its one run.
