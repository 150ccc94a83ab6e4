# The mirror stood still while the archive was down

## Found by

An independent test of backups, by a model.

## How it showed

After a partition of 12 s, the west got none of the east's events until the east's archive was back.

## Cause

Segments left the disk whether or not the other side had pulled them.

## Fix

Each replica asks the other side how far it has mirrored, and keeps later segments. It lets them go once its disk has less free than its share of `local_mb` and 256 MiB, since a full disk would refuse writes.

Cost: `local_mb` does not hold while the other side is out of reach, and a replica with an archive makes up to four small calls a second.

## Test

`ArchivedLogTest.whatTheOtherSideLacksStaysLocal`, which fails on 199fe28, and `aDiskThatIsRunningOutIsRelievedInAPartitionToo`. `faults/archive/mirror_stands_still_while_the_archive_is_down.py` passes.
