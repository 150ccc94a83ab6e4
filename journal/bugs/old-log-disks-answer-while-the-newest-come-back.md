# Old log disks answer readers while the newest come back

This bug is **open**.

## Found by

The simulation, with seed -1000000009011 at commit 3ba1d4ed. It has not been shown on real processes, or tried on an earlier release.

## How it showed

The west had stopped on old disks, and got its newest back node by node, as the runbook allows. Control had all of its own first, and served again while two log replicas were still old.
In the next 1.2 seconds, four reads showed too low a count, and three exports lacked an acknowledged post. Two of those exports were the east's. Nothing was lost.

## Cause

A gateway takes the higher of any two replicas' answers to `saved` for all that was acknowledged. A replica answers whenever control serves and names its lineage.
The two old ones answered 108, where the newest disks had 255. Both knew by then that they were short, but only writes heed `Witnesses.objectionTo`.

## Tries

The seed passes if replicas refuse `saved`, in those seconds alone, unless `Witnesses.confirm` holds. That confirms the cause, but as a rule it is unsafe, for two reasons.

- A sound follower that lags by one entry is short too, as one was in the same run. Reads would then stall in plain use, or with one node down.
- `Provenance.proveLoss` asks short replicas with the same call. Without their answers, a side that has lost events would never stop.

An untried design has a replica that has seen a stop refuse readers until the witnesses confirm it. That must outlast a restart, and `proveLoss` needs a question of its own that works beside earlier releases.
By reading, putting back the log's disks before control's, or all at once, avoids the bug.

## Test

`LostDisksTest.replicasThatAreKnownToBeShortTellNoReaderHowFarTheLogIsSaved` is marked as expected to fail.
