# A replaced machine's old admissions oust its successor

## Found by

`simulation/sweep 910052 1` at 8ff1d4c: two row nodes were not ready 30 s after the faults had stopped.

## Cause

Both nodes had been given new machines by a hand edit. A control node then lost its disk, listed the new machines from its file, and was given an older file. The old machines woke
and greeted it. A greeting says whether two control nodes have admitted the caller, and these said so, from admissions that were older than their replacement. So that one control node recorded a move
back, and shut the new machines out for good. Its peers learned that, and refused the newest file. No answer was wrong, but an operator would have had to replace both nodes again.

My first guess was a row copy that waited for its verification. Its state showed that it had never fetched anything.

## Fix

Only admissions count that were asked for after the peer had answered that it had the node on another machine (`Admissions`). That needs no clock and no change to the wire.
A node that hears such an answer greets all of control at once, so a new machine is recorded no later than before.

If two control nodes get an older file before the new machine is recorded, the old one can still come back. That is the documented way to put a mistyped address right, and no node can tell the two apart. It takes a hand edit, since `nodes replace` orders the files.
In 0.9.1 it could also shut the new machine out for good. Since 0.9.2, a node that started on an empty disk ends no machine that it has only seen listed, so the newest file makes the replacement again. Release 0.9.2 kept that in memory, so the gap remained if the node restarted in between. The roster now ends with a list of those nodes, which costs a few more writes on a new disk.

An independent reading found one gap, which has not been shown in a run: a peer that dies after its doubt, and before it records the machine, left that doubt standing, so admissions from then on stayed good. Since 0.9.1 a greeting names the process that doubted, in a new last field, and any other process starts a new doubt. `AdmissionsTest` fails without that.

## Test

`ReplacedMachineTest.anOldMachinesEarlierAdmissionsDoNotOustItsSuccessor` fails without the fix. The seed passes with it, and is in `failed-once.csv`.
`LeftBehindTest.twoControlNodesWithAnOlderFileOustNoSuccessor` has the two control nodes, with and without that restart.
