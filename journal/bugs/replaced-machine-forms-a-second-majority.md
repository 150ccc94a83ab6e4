Partly outdated: [the entry on islands](../islands.md) has what now keeps two machines from being replaced together.

# A replaced machine formed a second majority

## Found by

A reading of the receipts before 0.9.0, by a model, after which the runbook only warned of it. Two independent tests, by models, showed it on real processes.

## How it showed

A node was stopped cleanly and backed up. The giver of its receipt was cut off and replaced. Restored from the backup, with its old cluster file, the node joined the old machine, and the two acknowledged a write that was then lost.

## Cause

Only the giver knew whether a receipt was spent. A replaced giver never hears of the start that spends it.

## Fix

The two nodes see just what they would see after an ordinary restart beside a dead third, so no message between them can help. The receipts are now also left in the machine's memory, in `/dev/shm`, and the next start takes them away. No disk brings them back.

| option | why not |
| --- | --- |
| The giver drops its receipts when it hears from nobody | With three machines, that is the very case that receipts are for |
| Receipts expire, and a replacement waits that long | Safety would rest on clocks, and the wait adds to an outage |
| No receipts | Every restart beside a dead node would stop the data center |

A reboot, a new container, and the first start after an upgrade from 0.9.0 now need both peers. The systemd unit lost `RemoveIPC`, and has not been run under systemd since. A cluster that is stopped for good leaves a few small files in `/dev/shm` until the next reboot.

## Two replaced machines

Two replaced machines of one group are a majority of the old group. That takes replacing both at once: after one replacement, both peers have recorded it before the new machine joins.

In 0.9.1 they learned of it only from control, so they ran on although they reached nodes that knew. Since 0.9.2, a node that may be cut off from control greets all other nodes in turn, which costs two small calls a second.

No fix is possible while they and their gateway reach no node that knows. They then see just what they would see with a dead third member in a partition, where they must take writes. Their disks keep those writes, and their refusal to start names the runbook's step that saves them.

## Test

`RestartProofTest.aCopyOfADiskProvesNothingAfterAStartThatTheGiverMissed`, `faults/replicas/replaced_machine_forms_a_second_majority.py` and `faults/replicas/replaced_machine_honours_an_old_receipt.py`.
`LeftBehindTest.twoReplacedMachinesStopWithoutControlAndGiveTheirWritesBack` has the two machines.
