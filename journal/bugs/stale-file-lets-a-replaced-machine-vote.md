# An older cluster file let a replaced machine vote, and revived a token

## Found by

An independent test of the operator's tools, by a model.

## How it showed

One node was given the file from before a `nodes replace`, and the old machine came back. The group had two disjoint majorities, both acknowledged, and in one run 12 of 13 events were lost. An older file also made a removed admin token valid again.

## Cause

Only the address in each node's own file kept two processes from being one member. Nothing was remembered, and nothing ordered two files.

## Fix

Each node keeps a `Roster` of the machines and tokens that are out, and `Fence` trades them with other nodes. The transport checks every call against them, and the gateway every token. A replica greets both peers before its first survey, so both have shut its predecessor out, and a replica with an empty disk and an old file learns the same from its peer.

| design | why it was not enough |
| --- | --- |
| A generation in the file alone | hand edits do not raise it, and two edits of an old copy overtake it. It is kept, because a file that merely lacks a new token must not be taken for that token's removal |
| End an address as soon as a file changes it | a typing mistake could never be put right. So after a hand edit the old machine ends only when the node has been met on the new one |
| Pass on every token that a file lacks | an old copy would [end a valid token everywhere](refused-file-revokes-tokens-at-a-restart.md). So only those that a command names as removed are passed on |
| No field in the file at all | a wiped old machine with the old file cannot be told from a deliberate move back. `incarnation` tells them apart |

A replaced machine that is given the new file is found by a call back to the node's address, at which another process answers.

Cost: three optional fields in the cluster file, which older releases refuse, so commands must not edit it during the upgrade. One new small file and one new call, made two to four times a second by each node. A replica joins about 50 ms later. Moving a node back to a former address takes its newest folder or `nodes replace`, and a removed token comes back only under a new name.

## Test

`ReplacedMachineTest.anOlderFileGivesAGroupNoSecondMajority` gives the old file to a node that runs, restarts or has an empty disk, after the command and after a hand edit. `RosterTest` has the rules, and the simulation's random faults now include `REPLACE`. With `Roster.meeting` and `whyOlder` doing nothing, as before, all six cases fail: the misled node crashes in MicroRaft, as it did on real processes, or the old machine runs on. `faults/replicas/stale_file_lets_a_replaced_machine_vote.py` passes.
