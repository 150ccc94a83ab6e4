Outdated: [no replica that is known to be short answers a reader](../short-replicas-answer-no-reader.md) now, which closes what remains here.

# Old log disks answer readers while the newest come back

This bug is fixed for replicas that took part in the stop and know that they are short. "What remains" lists the others.

## Found by

The simulation, with seed -1000000009011 at commit 3ba1d4ed. It has not been shown on real processes, or tried on an earlier release.

## How it showed

The west had stopped on old disks, and got its newest back node by node, as the runbook allows. Control had all of its own first, and served again while two log replicas were still old.
In the next 1.2 seconds, four reads showed too low a count, and three exports lacked an acknowledged post. Two of those exports were the east's. Nothing was lost.

## Cause

A gateway takes the higher of any two replicas' answers to `saved` for all that was acknowledged. A replica answers whenever control serves and names its lineage.
The two old ones answered 108, where the newest disks had 255. Both knew by then that they were short, but only writes heed `ExternalHighWatermarks.objectionTo`.

## Tries

The seed passes if replicas refuse `saved`, in those seconds alone, unless `ExternalHighWatermarks.confirm` holds. That confirms the cause, but as a rule it is unsafe, for two reasons.

- A sound follower that lags by one entry is short too, as one was in the same run. Reads would then stall in plain use, or with one node down.
- `ReplicaValidator.proveLoss` asks short replicas with the same call. Without their answers, a side that has lost events would never stop.

## Fix

A replica that has the mark `in-stopped-group` refuses `saved`, `own_writes` and lookups of events unless `ExternalHighWatermarks.confirm` holds. The mark already outlasts a restart, and goes once the witnesses confirm the log. A side that never stopped has no mark, and behaves as before.

`proveLoss` sets a new last field of `saved`, and is answered as before. The caller's node could not tell it from a reader, since one node may run both a gateway and a log replica.

## Cost

After a stop, a restarted replica answers readers only once control has answered it. A leader of an earlier release does not send the field, so marked replicas take its proof for a read and refuse it.

## What remains

These cases come from reading the code. `LostDisksTest.norDoThoseThatWereDownForTheWholeStop` shows one, and is expected to fail. An old replica still answers if it runs a release up to 0.9.2, or was down for the whole stop.
So does one that has not restarted, last heard from control's old disks, and has not been told of the missing events by the other side. The runbook therefore says to put back the log's disks before control's.

## Test

`LostDisksTest.replicasThatAreKnownToBeShortTellNoReaderHowFarTheLogIsSaved` now has control stop and serve again, as in the seed, with and without a restart of the replicas. Its first form had no stop, and so asked for the unsafe rule above.
`replicasThatLackNothingAnswerReadersAfterAStop` shows that sound replicas go on.
