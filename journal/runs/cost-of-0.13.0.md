# What the fixes of 0.13.0 cost

Release 0.12.0 (4d89764b) and a31ca625 took turns on one 32-core AMD EPYC virtual machine, with `bench --scale box --seed 913377 --baseline-s 25 --after-s 5 --keep-list`. No run had a wrong answer or a failed call.
The changes to spare list copies, to long and large reads, and the last ones to watchers came after that commit, and were not timed.

| code | move, s | whole, s | ack p99, ms: baseline, move | ack ratio: move, whole, worst 10 s | page p99, worst 10 s | load, s | the whole run's CPU-s | CPU-s lost to the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.12.0 | 68.3 | 92.1 | 12.0, 13.6 | 1.13, 1.19, 1.90 | 10.7 | 102 | 6,482 | 279 |
| new | 54.2 | 72.7 | 9.2, 12.5 | **1.37**, **1.34**, 1.76 | 9.2 | 75 | 5,329 | 14 |
| 0.12.0 | 45.3 | 68.7 | 9.0, 10.4 | 1.15, **1.26**, 1.60 | 10.6 | 75 | 5,110 | 2 |
| new | 48.9 | 69.4 | 9.5, 11.0 | 1.15, **1.26**, 1.50 | 10.2 | 82 | 5,406 | 18 |
| 0.12.0 | 48.6 | 67.2 | 9.9, 11.4 | 1.15, 1.17, 1.33 | 9.5 | 80 | 5,273 | 35 |
| new | 48.6 | 69.0 | 9.0, 13.0 | **1.45**, **1.39**, **2.17** | 9.5 | 72 | 5,048 | 2 |

- The move, the pages and the CPU did not change by more than the runs differ.
- **Writes felt the move more in two runs of three,** and the worst of them had the quietest host. Release 0.12.0 has [reached 1.38](box-runs-of-0.12.0.md) before, so three runs do not prove a cost, but it is likely.
  The cause is not known. The first suspect is that a log node now [reads a chunk's part of the post directory twice](../bounded-calls-to-the-log.md), in the fetch, which is the stage that writes feel.

## In availability

| fix | cost |
| --- | --- |
| [Lapsing receipts](../lapsing-receipts.md) | Beside a dead machine, a process that is down for over a minute needs an operator. A replacement can wait for 63 s |
| [One owner of the disk](../one-owner-of-a-row-nodes-disk.md) | Beside a log node, a new row copy needs 512 MiB more |
| [The checked overflow](../checked-overflow.md) | A change in the overflow takes 2.7 to 4 µs, where it took 0.5 |
| [A preferred leader's rest](../a-sick-preferred-leader.md) | A node that restarts again and again waits up to 160 s for its lead |
| [Watchers as reads](../watchers-as-reads.md) | One more call to the log, and a new connection after each call of the watcher's session. Neither was measured at scale |

## In formats

The cluster version is 6 and the folder's label 11, so 0.12.0 cannot open a folder that this release has. The ballot, control's records and several messages have new optional fields. The post directory and saved fetches have new kinds of record.
