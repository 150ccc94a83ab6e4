# One process for a laptop

Current.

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

`dev` builds its layout in memory, and writes only a client file.

## Figures

These are single runs on three cores of a busy machine, timed from the launcher's start. The idle time is that of the fourth to the eighth second after the first calls.

| least time between cuts | ready after | memory | CPU when idle |
| --- | --- | --- | --- |
| **50 ms** | 2.2 s | 140 MiB | 0.23 cores |
| 250 ms, which also slows the heartbeats around control | 3.6 s, beside more load | 139 MiB | 0.21 cores |

I guessed that control's heartbeats were the idle cost, but no thread had over 2.5% of a core. It is spread over some twenty threads, which each wake for their own timers and heartbeats.

A million events of another mix, with a tenth of reviews and a fifth of follows, were imported in 29 s. The process then had 377 MiB, a page took 7 to 28 ms, and it was ready again 3.2 s after a kill. Half a minute after the import it still used 0.17 cores.

## Dozing

| option | verdict |
| --- | --- |
| Each role slows its own timers while nothing is written | Not built. Some twenty timers and their timeouts would gain a state that only a laptop needs |
| Pause the process | Not built. On waking, every timeout has passed, and the first call waits for elections |
| **Stop the clock that all three nodes go by** | Chosen. They get time only from their host, so they cannot notice |

The clock runs for 15 s after any byte from or to an app, and otherwise for 50 ms in every 2 s, for upkeep. In one run beside 0.8.0, idle CPU fell from 0.20 and 0.18 cores to 0.010 and 0.012.
The first read, write and page after a doze took 6 to 10 ms, as they did without one. A real node pays one volatile read for each look at the clock.
