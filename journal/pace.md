# The pace of a move

No longer current, but for the log's slices and its rate, which is now fixed. [Idle threads](idle-move.md) replaced the rests after 0.10.0. The probe of the disk and the cap by the requests' latencies, which this entry describes,
were [replaced by time slots at the disk](move-pipeline.md#time-slots-at-the-disk) after 0.7.0. Their code is in 98af50ca.

## The problem

Until 0.3.0 control lowered one pace for the whole data center while the gateways' latencies were above their baseline. It followed latencies that the move did not cause, and a move rested for
about two thirds of its time. When acknowledgements got faster, the allowance shrank with them, and the move at 1/20 went from 85 s to 135. On separate machines the pace fell to between 0.03 and 0.2,
at which the fetch alone would have taken over 300 s.

| option | separate machines | one machine and disk |
| --- | --- | --- |
| feedback from latency (0.3.0) | a fetch of over 300 s | 139 to 192 s; ack p99 12 to 19 ms |
| no limit | 165 s; ack p99 from 25 ms to between 60 and 127 | 83 to 101 s; ack p99 141 to 1,974 ms, and failed calls in one run |
| each log node sends 70 MB/s, with [relays in step](relays.md) | 85 to 115 s; acks 1.15 and 1.3 times | not tried |
| **each node follows its machine** | below | not measured on a quiet machine |

A fixed rate suits one size of machine, and the processors in one run differed by a factor of two. So the rate follows a measure.

## Processors

`Headroom` keeps a third of the machine idle, and counts stolen time as busy. A log machine that was 2.3 of 3 cores busy lost 0.16 cores to its host, and an idle one none.
Some machines are two thirds busy with requests alone, and a plain target would stop the move there. The kernel accounts for low-priority threads apart, so the work always gets a quarter of what requests leave.

A log node turns that pace into a rate of bytes scanned and sent, and starts chunks evenly. A store node rests its background threads.

The first run on separate machines had 0.27 of the full data. The log's pace settled at 0.14 to 0.22, each log node sent 35 MB/s, and its machine went from 1.5 to 1.85 of 3 cores busy. Two things were wrong.

- **It was too slow,** since all row nodes wait for the slowest log node. The log's pace now has a floor of 0.28, which is 45 MB/s on three cores.
- **Ack p99 still rose, from about 55 ms to between 85 and 100.** Idle time was not the whole cause. A chunk left as a burst of 3 MB, which by arithmetic holds the machine's one outgoing queue for 15 ms.
  Paced chunks now leave in slices of 96 KiB, a millisecond apart. Slices also keep the network thread's turns short, which a thread of its own for these connections would have done only with a change to the handshake.

On busy hosts a machine lost up to 1.6 of 4 cores, which leaves no idle time at any pace. A store node on its own machine therefore stays at 0.35 or more, and its list digests at 0.7, as in 0.3.0.

A move that hurries, because the list store is about to fill, first ran flat out. Flat out, pages got 503 during the fetch. It now only raises every floor to a half.

## A shared disk

A row node on a log node's machine times ten small synced writes in each quarter of a second, and compares them with the same probe before the work. Unlike acknowledgements, the probe does not depend on the traffic.
A threshold from the fastest sync would not do: on a busy machine the fastest took 0.3 ms and the median 2 to 3, with no move.

A busy disk stalls in bursts. Lowering the pace at each stall and recovering ever faster stalled 3.5% to 6.7% of periods in the tests' model, where under 3% is asked, because it overshot between stalls.
Stalls are therefore a debt, which time must pay before the pace rises. Its constants come from that model. On a real machine [acks came out worse than with the old pace](runs/runs-of-0.4.0.md#one-machine), and the move took half as long.

Resting threads does not bound what they have queued in the disk, so a node's bulk transfers now [take turns](bugs/move-slows-acknowledgements.md#fix).

## What went

The feedback from latency for nodes on their own machines, the rests after each fetch, the stagger of partitions, and the rule that a backfill gives way to imports and the mirror by name. Their load shows as a busy machine.
