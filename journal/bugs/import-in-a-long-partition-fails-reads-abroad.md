# An import in a long partition failed the other side's reads

## Found by

A second independent test of the core, by a model.

## How it showed

After a minute apart, an import ran 16 times as fast as before. Once the link was back, the other side needed 43 s where it is allowed 14, and refused all reads for 27 s.

## Cause

Bulk writes got 15% of the stores' time only in a partition's first minute, while the catch-up is allowed 9 s for every minute.

## Fix

They get that share for the whole partition. Letting reads go on for as long as a catch-up moves was the other choice, but a side that is minutes behind should send its readers to the other one.

Cost: an import stays slow for as long as the other data center is out of reach.

## Test

`FlowControlTest.anImportInALongPartitionIsCaughtUpInNineSecondsForEachMinute`, which fails without the fix. `faults/overload/import_in_a_long_partition_fails_reads_abroad.py` passes.
