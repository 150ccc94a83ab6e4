# A brief disk fault ended a list node's overflow for good

## Found by

An independent test by a model, which followed a lead from a reading of the code.

## How it showed

A list node's disk had no inodes for three seconds, just when the node needed its first file. Both data centers then refused all writes until it was restarted, beside a nearly empty disk.

## Cause

After a refusal, the node asked again only once the disk had more free bytes than before. That fits a full disk, and no other fault.

## Fix

The node asks again every 2 s, on a worker, and offers the room again once it has got a file. Offering it after a wait alone would have let writes in at each turn of a long fault, with no pages for them.
The 503 now says when a node's disk limits its overflow.

## Cost

A disk that goes on refusing adds a warning to the log every 2 s.

## Test

`ListOverflowTest.writesGoOnOnceADiskThatHadRefusedAFileIsWell` fails without the fix, as does the script `brief_disk_fault_ends_the_overflow_for_good`. A case of `OverflowTest` had demanded the old rule, and now demands the new one.
