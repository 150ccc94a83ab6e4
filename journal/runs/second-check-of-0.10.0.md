# A second check of 0.10.0

A model that wrote none of the code read this release's changes to the archive, rollbacks, verification, views, imports, refresh clocks and the list store's overflow. It then tried the likeliest breaks on real processes.
Every run was at b3d98941, on a local cluster with four cores. None gave a wrong answer or lost an acknowledged event. The check is narrow, so [what was not run](#what-was-not-run) matters as much.

## Finds

**An overflowed list node did not come back from a restart once its disk had filled.** A list store was filled to 161%, with about 100 MiB on the disk. Another file then left 505 MiB free, and the node was killed and started.
In two runs of two, two or three of its 16 shards still gave 503 after a minute. Without that file, all pages were right as soon as the node was ready.
The overflow could take half of the free disk, so a new process got half of what the old one had freed. Commit 16dda1f7 lets a replay [take all of it](../list-overflow.md). `OverflowTest` covers that, and the run on real processes was not repeated.

**A signal to `import` drops the lines that wait in its pipe.** The writer went on writing, and only `import` got the signal. In four runs of five it saved 1 to 688 fewer events than the writer had written, and exited with 143.
No program can empty a pipe and close it in one step, so [the manual](../../docs/importing.md#reading-from-a-pipe) now states this limit. The behaviour has not changed.

**The Redis guide took any digit in a key for an id.** A key such as `v2:following:7` would have made the follow user 2's. This came from reading and was not run. Commit e6e44490 takes the ids from named groups.

An app's own line is refused as an old export if it begins exactly like an export's and has a space before its last brace. The message names `--partial`.

## What held

| trial | result |
| --- | --- |
| A list store is filled until it refuses writes, at 218%, and its node is killed and started | All 40 sampled pages were right before and after |
| The same on a disk with no room for an overflow | It refused writes at 101%, and the pages were right before and after |
| A list node's link always changes one text. After the mismatch come 38 random steps of plain rollbacks, other commands, and kills and starts of list and row nodes | The wrong text was never read again. With the link mended, the right one was |
| Three refresh chains of 60 rounds, with `Feedshift-Time` absent, right, up to an hour slow or 500 s fast, and mixed within a chain | Each post showed exactly once |
| An open pipe gets a byte order mark, or an indented array, in pieces of 331 bytes | All events were saved before the pipe closed |
| Six changed, cut or reordered exports from a pipe | Each exited with 1 and saved nothing |
| A changed export whose first line has lost its stamp | That line passed for an app's own and was saved, as the message said. The exit code was 1 |
| Ten odd or invalid inputs, given to `import --check` and then to `import` | The exit codes agreed |

## What was not run

- No recorded load with node faults. So the daily verification, with clocks that run ahead, has not met a move, a second move or a purge on real processes here.
- The archive's key, S3, erasure, the keying of views and a batcher's 409s were only read. Reading found no fault.
- A rollback beside a dead list node, followed by a new control leader, a pause or a restart of the row nodes.
- An overflow that holds mostly feed entries and not texts, or that fills during a partition.
