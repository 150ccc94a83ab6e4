# Relays in step

Partly outdated. A long replay still has one circle of relays. The rest held until 0.11.0: [relays no longer keep step](relays-that-nobody-waits-for.md).

## The problem

At full scale 0.3.0 fetched for 165 s, where the links allow 25 to 45. The log sent 140 to 212 GB where 33 would do. Relays evicted chunks before all had taken them, and each latecomer had
one fetched again for all shards. Each partition also had one piece in flight, which took 50 to 100 ms.

These trials ran once each on separate machines, and are scaled to the full data:

| change | out of the log | fetch |
| --- | --- | --- |
| 0.3.0 | 205 GB | 165 s |
| relays keep a chunk until all have taken it | 69 GB | 105 s |
| and one circle in place of two | 33 GB | 85 s |
| a send buffer of 512 KiB in place of 64, at 0.15 of the data | | 9.4 s against 11.3 |

## Keeping step

| option | |
| --- | --- |
| a relay loads on anyone's request, and makes requests wait while it is full | The trial. It needs shares for each partition and a list of evicted chunks, and a node that is absent holds every chunk until a timeout |
| **a relay loads when its own replay asks** | Every node is some chunks' relay, so nobody gets far ahead of the slowest. Eviction of the oldest then only hits chunks that absent nodes have not taken |

A request waits 3 s at most for a relay to get there. After that the two do not wait for each other until they meet again, and each asks the log for its own shards. A silent relay is probed
with empty requests, so that no chunk waits for it twice. In `RelaysTest`, with one of nine nodes dead, frozen or very slow, the log sends under 1.3 copies for the others.

Each partition has up to twelve chunks in flight, since an answer says where the next ones end. Row nodes' connections get the kernel's own send buffer, as a set size is capped by `wmem_max`.
Neither was measured alone. With all of it, at 0.27 of the data, all row nodes fetched in step at 71 to 77 MB/s, bound by [the log's pace](pace.md), and the log sent no repeats.

Catch-up rounds ask the log directly. Nodes end their builds seconds apart, so they are not in step, and the range is short enough for the log's cache.

## One circle or two

Row copies vouch for each other, without a list copy, only if they read different log replicas. One circle gives all of them the same chunks.

| | two circles | one |
| --- | --- | --- |
| out of the log | 69 GB, or 140 s at the pace's floor | 33 GB, or 70 s |
| into a node of the smaller circle, by arithmetic | 13.6 GB | 9.9 GB |
| a list node is lost in the move | row copies take over as soon as they agree | they wait for it to replay, or to be silent for 30 s |

The second scan is paid in every move, and the loss of a list node is rare. So the sides keep apart only up to 5 million events for each log node, where that costs about four seconds.
Either way a copy reports the replicas that it really read, so the rule itself is unchanged.
