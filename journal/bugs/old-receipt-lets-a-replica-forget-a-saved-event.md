# An old receipt let a replica forget a saved event

## Found by

A review of 0.9.0, by a model. An independent test of the log then showed it on real processes.

## How it showed

A follower that had once been restarted cleanly dropped a damaged last entry, and rejoined with the one peer that had never had it. The event had got 200, and its author's read got 404.

## Cause

`CleanStop.forget` had no caller. The replica held its receipt for as long as its process lived, and so passed for one that had forgotten nothing.

## Fix

A replica drops its receipts when it drops entries, and also when it enters Raft. One that remembers its promises now surveys the peers that it has met without needing a receipt for that.

The cost is the intended one: a replica that has lost entries waits for both peers.

## Test

`RestartProofTest.aReceiptEndsWhenTheReplicaDropsADamagedTail` and `faults/replicas/old_receipt_lets_a_replica_forget_a_saved_event.py`.
