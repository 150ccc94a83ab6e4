# Shapes that find faults

Current. The failures that it lists are those of release 0.1.0.

Release 0.1.0 passed the standard workload, and then failed when people tried it by hand: on an app's traffic, on one heavy
author, and on more data than memory. So `bench --shape` makes each of those a repeatable run with the same checks.
[The manual](../docs/benchmark.md#other-shapes) says what they send.

## How 0.1.0 fails

Each ran once, with seed 1, on a local cluster of 2d98a11. The machine had 32 cores and other work on it, at a load of up
to 40, so the latencies are noisy. The sizes are far below `box`. No run had a wrong answer; the `growth` runs never reached the final check.

**`app`**, at `--fraction 0.004 --page-factor 2` with 14 GiB of heaps and phases of 30 s: 8.2M entries, 1,196 events and 160 pages a second.
The page p99 was 71.7 ms, and 79.9 in the worst window, against a floor of 30. The median was 5.6 ms. Every phase was about as bad,
because refreshes after an own write had a p99 of 87 ms. They wait for the next cut.

**`stars`**, at `--fraction 0.004` with the same heaps: a star with 80,000 followers, and authors with 16,000 posts.
That is a twelfth of the shape's whole size. The heavy senders were never slowed, and everyone else was:

| | heavy senders | others |
| --- | --- | --- |
| refused writes | 0 | **6,886** |
| ack p99 | 9 to 152 ms | 1,868 ms in the move |
| page p99 in the worst window | | **1,753 ms** in the move, 346 ms after it |
| longest time until a post showed | | **4.2 s** |

The heavy senders' 73,000 live events and their history took the home feeds from 8.2M entries to 27.2M.

**`growth`**, at `--scale small`. It never came near four times the memory.

| row node's limit, and heap | what happened |
| --- | --- |
| 384 MiB, 160 MiB | five of six row nodes ran out of heap within 15 s of the import's start, at about half of their memory in data. The sixth followed at 0.96 times |
| 512 MiB, 256 MiB | one row node died at 1.02 times, after 2.0M imported events, which ended the run. Until then the import had cost others 50,118 refused writes and 275 failed reads, with a page p99 over 1 s throughout and posts up to 7.1 s late |

## Choices

**Side streams, not a second model.** The model regenerates every event from the seed. Heavy senders could have had a checker of their own,
but their posts lie in ordinary users' feeds. So they are further streams of the same workload, numbered after the main one,
and the model did not have to change. A test holds the standard stream to the checksum of what 0.1.0's generator sent.

**Heavy senders are closed-loop.** The cluster may slow them, and an open loop would only pile up requests. How far each fell behind is
reported, so a cluster cannot pass by starving them unnoticed.

**Partitions are judged afterwards.** An option with the cut's time would have to be known before the run and on every load machine. A file of
times, read by the first machine once the traffic stops, needs neither. In a cut of 42 s at `--fraction 0.002`, no probe was judged stale, and
the last delayed post showed 0.67 s after the heal.

**A slow read's stages are charged by arrival.** The cut, the row and the own writes are fetched together, so their own durations add
up to more than the read. Charging each with the time since the previous arrival gives parts that add up, for one look at the clock each.
On the `app` shape it named the cause at once: of the slowest pages' 93 ms, 76 went to waiting for a later cut.

## Wrong guesses

- I expected a cluster with dead row nodes to refuse the import. With all six dead, 0.1.0 had no lag to throttle on, and took 76M events
  and 67 GB of disk in three minutes. The import now runs only while every row node is up and keeping up.
- Separate connections for reads and writes were not enough for a frozen gateway. Writes left it after their 2 s timeout, but reads
  went to it for their whole 10 s, which gave 128 failed reads. A client now checks the health of a gateway that has been silent for a second.
