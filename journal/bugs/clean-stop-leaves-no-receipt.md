# A clean stop left no receipt that could be used

## Found by

An independent test of the log and its consensus, by a model, on real processes. A fault run of 0.9.0 had shown one case without a cause.

## How it showed

Beside a dead node, a node that got SIGTERM kept its data center down at its next start. That happened if a cut had just ended, if the signal came during a start, or if the dead node was the one that had given the receipt.

## Cause

A replica asked each peer once, and a connection refuses calls for a moment after a cut. The shutdown hook knew the Raft groups only once all roles had started. A replica that had not yet rejoined replaced its receipt at the peer, and did not store the new one. And only one peer's receipt was kept.

## Fix

A replica asks for up to 2 s. The hook has the groups before the first one opens. A replica that has not rejoined passes its receipts on to the next process. Both peers' receipts are kept, which is safe now that [only one start can have them](replaced-machine-forms-a-second-majority.md).

A stop takes 0.1 s longer with one dead peer, and 2 s with two. A replica still waits if no peer has kept running since its stop.

The fault run's gap after the cut was 3 s, which was never reproduced, so this is only its likely cause.

## Test

`RestartProofTest` has `aReplicaAsksAgainAfterARefusal` and `aStopBeforeTheReplicaHasRejoinedKeepsItsReceipt`. The scripts are `faults/replicas/clean_stop_just_after_a_cut_gets_no_receipt.py` and `faults/replicas/second_clean_stop_beside_a_dead_node_stops_a_side.py`.

Since 0.13.0 a receipt counts only with a [pledge](../pledges.md#what-it-costs). So a stop asks both peers again, and pledges if one has gone. A peer that dies after the stop is waited for.
