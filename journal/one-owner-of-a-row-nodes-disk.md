# One owner of a row node's disk

## The problem

[A third copy filled the log's disk](bugs/third-copy-fills-the-logs-disk.md). Replays, saved fetches, borrowed files and the row store's folder each asked for themselves whether a copy serves, and all went by the shard's epoch.
That was right until a shard could cut over on two copies. Guarding the third copy alone would have left repairs and rebalances as they were.

## The rule

`LogReserve` ranks each copy from the plan that the node has anyway, so no message changed.

| rank | the copy | it leaves a log | without a log |
| --- | --- | --- | --- |
| answering | is verified and not barred, and the row store serves its shard | nothing | nothing |
| awaited | is not, and no sibling may answer either | 160 MiB | nothing |
| trailing or standby | any other, and a relay's scratch file | 512 MiB | an eighth of the node's copies, up to 256 MiB, if one of its own copies answers, or a sibling on its machine |

The last rank gives its space back when three eighths of what it leaves are free, which is the earlier 192 MiB beside a log.

## What was rejected

These were reasoned about, and not built.

- **A floor for copies that answer.** The log refuses writes at 128 MiB, and those copies need what is left to apply the events that it has. Stopping them sooner would fail reads too, and flow control would stop the writes all the same.
- **A floor for a lost list copy's scratch files.** On a disk that the log has filled, a restarted list node would never return.
- **A fixed 256 MiB for the copies that answer.** A repair of a few megabytes would wait on a small disk that has ample room for it.
- **Asking control whether the siblings are alive.** A trailing copy beside two dead siblings keeps its low rank. It then says that disk is short, and the shard is `blocked`, which is true.

## What it does not do

The ledger knows machines, and not disks. A row node with a disk of its own beside a log node still leaves 512 MiB of it.
Without a log, it keeps nothing for another row store's node on the same machine. A verified copy ranks last while it is barred, as when one of its views is built again, though it is never dropped.
It looks at the free space before each write and books nothing, so several nodes can pass a limit by the writes that they have under way.
