# Fewer messages and wake-ups for a page

Current.

## The problem

A page from the hot set cost the cluster about 610 µs at 2,500 pages a second, and about 1,040 at 1,100. Only 150 of that was its own work: the row, the hot set and the JSON.
The rest went to seven calls and up to twelve wake-ups. Three calls went to the log, two to row nodes, and two to control. That matters beyond CPU, since a busy host takes the most from the machines that wake the most.

Three of the seven were ties: calls to one more replica than is needed, so that a stall costs nothing. On busy hosts the row's tie had taken 2 ms off that call's p99. So a call that is saved may be a choice that is lost.

## The method

One data center ran on loopback, with TLS between the nodes: three nodes each for the log, control and rows, three partitions, and one gateway of four cores. It held 748,000 events, and served from the row store.
Bench's generator sent the pages and checked each one. None was wrong, and none failed. CPU is that of all nodes' threads but the compiler's, less their use with no pages. Messages are the gateway's, in and out.

The machine was shared and at a load of 60 to 120, so **trust the counts, and take CPU differences under a tenth as noise.** The switches of the first table are in the commit "Trial: switches for untied calls, calm and the gap between fetches".

## Each change by itself

Settings alternated in slots of 4 s, three times each, at 2,500 pages a second on eight cores.

| change | messages | CPU, µs | verdict |
| --- | --- | --- | --- |
| none | 11.3, 11.3, 10.4 | 860, 755, 830 | |
| own writes are never tied | 9.5, 9.7, 9.4 | 871, 742, 971 | |
| the row is never tied | 9.3, 9.2, 9.6 | 732, 652, 747 | |
| fetches of the cut keep their gap of 2 ms while they are shared | 10.2, 10.8, 10.7 | 932, 816, 806 | Kept |
| **calls are tied only while replicas stall** | 7.8, 7.2, 7.2 | 903, 695, 626 | Kept |
| that, and the gap | 6.7, 6.9, 6.7 | 816, 756, 605 | |
| no ties at all, and the gap | 6.7, 6.6, 6.8 | 751, 648, 695 | No cheaper, and it would give up the ties on busy hosts |

**Ties follow the stalls.** `Calm` counts the answers that come 5 ms later than twice the median. While there is more than one for every hundred calls, they could set the p99, and calls are tied as before. Otherwise a hedge catches them.
A replica that is known to be starved does not count, since it is passed over anyway. A new gateway begins with ties.
Without the tie, a call for own writes may reach two followers that are both in doubt about a fresh write. It then asks the third replica at once.

**The gap.** Keeping it always was the obvious line, but a caller that sends one read after another would then wait 2 ms for each. So it is kept only after a fetch that had several readers.

These are page p99s in ms, at 1,200 pages a second on four cores, with one node stopped for half of the time in pauses of 5 to 40 ms. Slots in which the cores were full are among them.

| starved node | ties always | and the gap | ties follow the stalls, and the gap | no ties, and the gap |
| --- | --- | --- | --- | --- |
| log | 10.9, 11.0, 11.6 | 13.9, 19.7, 19.5 | 9.9, 20.1, 11.5 | 11.7, 14.7, 8.8 |
| row | 10.2, 53.8, 8.1 | 8.4, 21.5, 7.1 | 8.8, 7.8, 8.3 | 71.2, 6.5, 9.3 |
| control | 12.4, 9.9, 10.1 | 12.2, 38.9, 8.0 | 9.3, 8.1, 9.8 | 10.6, 8.3, 8.5 |

No setting is worse than the noise. One starved node is passed over with or without ties, so this does not show what ties are worth when all machines stall a little. `StoreCopiesTest` does, in virtual time.

**The injected latency** had a thread of its own, because Java's selector rounds its waits up to a millisecond. A store node's network threads now use native epoll, and wait by its timer. In an earlier trial by itself, that took a row node from 100 to 73 µs and from 1.5 to 0.9 wake-ups for a call.
It helps only benchmarks. Other threads keep Java's selector: epoll gained them nothing, and the log's slices and the gateways' pacing were tuned with its rounding.

**Calls for own writes leave with the fetch of the cut.** A read waits up to 2 ms for that fetch anyway, so they lose no time, and those for one log node share a packet. The next table has this change by itself.
With three log nodes, five pages share three packets. With eleven they will share few, and only the gateway's wake-ups fall.

## The whole

Three clusters ran at the same time on 16 cores, each at 2,500 pages a second, so they met the same noise. Each cell has four slots of 4 s.

| | 0.9.3 | all but the last change | all |
| --- | --- | --- | --- |
| CPU, µs | 957, 822, 895, 652 | 736, 581, 572, 541 | 672, 558, 504, 500 |
| its mean against 0.9.3's | | 0.73 | **0.67** |
| the same with no injected latency | 906, 872, 781, 830 | 751, 741, 690, 737 | 733, 678, 612, 620 |
| its mean against 0.9.3's | | 0.86 | **0.78** |
| the gateway's messages | 11.4 | 6.7 | **6.7** |
| wake-ups | 7.1 | 5.2 | 4.2 |
| page p50, and p99, ms | 3.6, 6.8 | 3.3, 6.2 | 3.3, 6.1 |

The target was 0.75 with and without the injected latency, and eight messages. **Without the latency it is missed by a little.** The goal of about a half, with five messages, is missed.
An earlier pair on eight full cores gave 0.81 for the middle column, since 0.9.3 drops its own ties in an overload. On busy hosts the ties stay on, and the saving is smaller in the same way.

## Why the log's leader is not asked alone

A trial asked only the leader for own writes, and halved the log's CPU for a page. But a leader that has been replaced and does not know it would miss its successor's writes.

The proposed cure was that a new leader records its term at a majority of control before it acknowledges anything, and that a read learns the terms with its cut. **That cannot be had together with writes that go on without control.**
Suppose a split leaves the old leader, control and one gateway on one side, and the other two replicas and another gateway on the other. The two elect a leader and take a write. A read on the first side hears only from the old leader and control, and neither can know of that write.
So either the write must wait, or the read must hear from a second replica, or a clock must end the old leader's term. We promise the first not to happen, and never depend on the last.

The leader could ask a follower in the gateway's place, once for many reads. That saves the gateway two messages, but the cluster little, and puts two round trips in a row. Using the replies to its appends instead would make pages wait for syncs. I built neither.

`UntiedReadsTest` makes that split in the simulation, through a gateway that has become calm. The write is taken without control, and the read gets 503. With one replica trusted alone, as in the trial, the read gives a page without the write, and the test fails.

## What is left

The gateway is now three fifths of the cost, and its profile is flat: 13% for sending calls, 12% for the hot set, 11% for JSON, 12% for sending the answer and 9% for parsing the request.

| idea | what is known |
| --- | --- |
| JSON without copies | It cut the allocation from 91 to 52 KB a page, and JSON's share only from 11.4% to 9.6% |
| reads on their own HTTP loops | No gain. The calls then share fewer packets |
| a busy loop wakes only once a millisecond | A tenth to a sixth less CPU, for 2 ms more at the median |
| the row's call leaves with the fetch too | Not built. It would be free without the injected latency, and with it add 1 ms to the median |

In the simulation's random runs, gateways make too few calls to become calm. Those runs meet untied calls only where a replica has a flaw, or behind hubs.
