# A machine that was replaced before the upgrade ousted its successor

## Found by

An independent test of the fix for [older cluster files](stale-file-lets-a-replaced-machine-vote.md), by a model.

## How it showed

One node got the file from before a replacement under 0.4.0, and the old machine started. The sound new one was told that it had been replaced, and stopped.

## Cause

No roster knew the old machine, so its return looked like a move by hand, and one node's word ended the other machine.

## Fix

A move by hand is recorded only once two control nodes admit the new machine. Until then it does not count as having met its Raft peers. A node no longer ends its own former machine either: in the simulation, a new machine that was restarted with the old file shut itself out that way.

What remains: a process of 0.4.0 that was replaced before the upgrade and still runs greets nobody, so only the file keeps it out.

## Test

`ReplacedMachineTest.oneNodesFileDoesNotOustAMachineThatTheOthersAdmit`. `faults/replicas/stale_file_ousts_a_node_replaced_before_the_upgrade.py` failed before and passes.
