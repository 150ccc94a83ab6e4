# One process for a laptop

Current. `feedshift dev` starts quickly and is small, but **it is not nearly idle when idle.**

## The problem

The smallest Feedshift was 18 processes, which took 40 s and 1.7 GiB to give a first answer. An app's tests need an answer within 5 s, in under 400 MiB.

## Options

| option | verdict |
| --- | --- |
| A model of the API, over maps | Not built. It would start at once, and would differ from the real thing in just the corners that tests are for |
| One node, with one replica of everything | Not built. Some twenty places count on three replicas, and a group of one would be code that no real cluster runs |
| All 18 nodes in one process | Not built. Two data centers and a move add nothing to an app's test |
| **Three nodes in one process, each with the log, control and the row store** | Chosen. The roles run unchanged, on real sockets and files |

The roles already worked without a second data center, since their own tests run so. Without list nodes, control's first record makes each shard `finished`, as a refill does.
Each node keeps to a third of the heap. The gateway leaves out its rehearsal, so its first write takes about 100 ms and its first page 45.

The cluster file's rules still refuse one data center, or no list nodes. `dev` builds its layout in memory and writes only a client file.
A lone data center vouches for its own disks, so a file from which the west was dropped by mistake must not be taken for one. That needs a guard before `deploy` may offer it.

## Figures

These are single runs on three cores of a busy machine, timed from the launcher's start. The idle time is that of the fourth to the eighth second after the first calls.

| least time between cuts | ready after | memory | CPU when idle |
| --- | --- | --- | --- |
| **50 ms** | 2.2 s | 140 MiB | 0.23 cores |
| 250 ms, which also slows the heartbeats around control | 3.6 s, beside more load | 139 MiB | 0.21 cores |

I guessed that control's heartbeats were the idle cost, but no thread had over 2.5% of a core. It is spread over some twenty threads, which each wake for their own timers and heartbeats.
To be nearly idle, every one of them would have to slow down while nothing is written.
