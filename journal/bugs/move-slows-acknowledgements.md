# A move slows acknowledgements

## Found by

The comparison of 0.4.0 with 0.3.0 at `box`, by a model.

## How it showed

A move raised the ack p99 by 1.75 to 7 times in 0.4.0 and 0.5.0, against 1.2 to 1.6 in 0.3.0.

## Cause

Two changes of 0.4.0 met.

- **Nothing watched the requests any more** (099a218). Each node kept a third of the machine idle, but at that load the p99 is already 12 to 15 ms against 10, with a quiet disk. Its probe of the disk saw the stalls, and had no pace low enough to end them.
- **Builds and digests went straight to the disk** (0ef0422), in transfers of 1 MiB from every background thread of six nodes. Digests had read from the page cache before, and now read 1.2 to 1.5 GB a second.
  A sync of the log waits behind all that is queued. A resting thread has a transfer queued less often, but no less deep, and the pacer counted only 10 ms of each wait.

A script timed six small synced appends beside direct transfers, for 1.5 to 3 s each, on a machine with other work:

| beside them | MB a second | p99 of a sync, ms |
| --- | --- | --- |
| nothing | | 1.3 |
| one writer of 256 KiB, with rests | 174 | 1.5 |
| one writer of 1 MiB, with rests | 196 | 2.0 |
| twelve of those, with longer rests | 255 | 8.0 |
| twelve with no rest | 1,112 | 72 |
| twelve readers with no rest | 958 | 142 |
| punching holes, and deleting files | 369, 1,420 | 2.7, 1.8 |

## Fix

- `DiskTurns`: on a log node's machine, a node has one transfer of 256 KiB under way, and writes its dirty pages back as it goes. Paced work rests until the node has used the disk for at most half of the time, times the probe's pace.
  Merges of serving copies take turns too, but never rest.
- `LatencyPace` is 0.3.0's feedback from the gateways' latencies, with its constants. It now caps only store nodes that share a machine with a log or a gateway. On separate machines [it had stretched the fetch](../pace.md#the-problem) to over 300 s, and those keep their pace.

The turns alone were not enough. [The runs](../runs/throttle-runs.md) give each part's effect, and the cost in the move's time.

## Test

- `LatencyPaceTest` has all of 0.3.0's cases of the feedback with their bounds, and one each for slow pages and a hurry.
- `DiskTurnsTest` has a model of a disk. Without the turns it fails with 8 MB of dirty pages, two transfers at once, and a disk that is never idle.
- `RelaysTest` has a throttled case again: the log gets the pace through every relay, and derives each chunk after the first exactly once.
- `AdvancerTest` again requires a list copy that stands by to keep out of the reserve.
- For `LimitTest`, sending queued calls back every 250 ms was tried. That broke the even spacing that `ReplayPaceTest` requires, and [a later fix](raised-limit-is-ignored.md) sends them back only when the pace rises.
