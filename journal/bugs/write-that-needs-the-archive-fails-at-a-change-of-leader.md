# A write that needed the archive got 503 at a change of leader

## Found by

A fault run of release 0.4.0, whose guarantees page listed it as open.

## How it showed

A write with an event as old as the archived identities got 503 if its partition's leader changed while it waited.

## Cause

`PartitionWriter.sendAlone` failed the write at any refusal, where an ordinary append follows the leader.

## Fix

It puts the write back at the head of the line, unless the refusal is about the archive, load or the disk.

## Test

`ArchiveScenariosTest.aWriteThatWaitsForTheArchiveFollowsAChangeOfLeader`, which gets 503 on 199fe28. Its first form delayed each of the archive's tasks by a second, and got 429 from the fixed code, since a lookup now takes several turns.
