# How a backlog enters the cuts

Current, but [starved stores](bugs/starved-stores-are-buried-by-a-backlog.md) have changed when the slow start begins, and what counts as a standstill. It adds to [flow-control](flow-control.md) and [catching-up](catching-up.md).

## The problem

Stores apply cuts in order, so a side's own events wait behind whatever the other side's have put into a cut. Three known issues came from too much entering at once:

| case | what entered | result |
| --- | --- | --- |
| a partition's backlog of 400 posts that cost 10 ms each | all of it, since the least window was a second of the peak by weight, or 5,000 posts | the side fell 4 s behind |
| a list node that runs for 3.5 ms in every 700 | a least window every half second, also on top of a full one, and a cut for every home write | reads failed |
| a refill with events that both sides had saved | all events after the first such one | one cut of 6,000 events |

## The design

**Work is admitted by what the stores have shown, and no longer by what its weight claims.**

- A backlog has a slow start, counted in the other side's cuts. That side's stores had applied each of them under its own flow control, so a cut bounds the true cost where a weight cannot.
  One cut may be unapplied at first. Each timed step multiplies that by the window's 750 ms over the step's time, by four at most, and a slow step shrinks it.
- Only the time beyond that of a one-cut step counts. A starved node needs 1.4 s for any step, and would otherwise never get more than one cut.
- A backlog enters a full window only if the stores stand still. New events still do every half second, since they are due.
- While a starved shard has two cuts to apply, no third is made, for up to 2.5 s. If every shard is that slow, none is passed over, since that would help no read.
- A refill can only be divided at cuts that its checksums prove. So a carried event that the survivor has saved too is now appended as a twin, and all later ones keep their offsets.

## What was tried

The starved case is `SlowCatchUpTest`'s, also run with pauses of 600 to 750 ms and two other seeds. It lies close to the limit by construction, so one passing seed says little.

| version | the costly backlog trails by | starved runs with no failed read |
| --- | --- | --- |
| 0.11.0 | 4 s | its one seed fails |
| a least window that grows in weight | 2.1 s | its one seed fails |
| and no overfilling | under 2 s | 3 of 8 |
| and a gap between cuts as long as the shard's last step | not run | 4 of 8 |
| in its place, no third cut | not run | 5 of 6 |
| in its place, no passing over of all shards | not run | 5 of 6 |
| both of those | under 2 s | 6 of 6, but the test's own seed failed after an unrelated merge |
| **the same, with the slow start counted in cuts** | under 2 s | 6 of 6, and the test's own seed |
| that, with only one cut unapplied | not run | 3 of 6 |

Counting in weight passed the known issue's test and was still wrong. `BacklogTest` put two cheap cuts at the head of the backlog. They earned a window of 4,000 posts, and the side fell 8 s behind.
That version also started again from one cut after any slow step. On saturated cores this happened about three times in one catch-up, and cost over a second each time.

## The catch-up's speed

The [last run at full scale](runs/full-run-of-0.9.0.md) needed 13.7 s in mid-move, with log machines 90% busy. The mirror had six entries of 768 events under way, so its rate was 4,608 events for each commit's time.
At that run's median acknowledgement of 60 to 130 ms, this gives 35,000 to 77,000 a second, and a partition needs about 100,000. So a move now drops to a quarter of its usual pace on the log for the catch-up, and for a quarter of the partition's length at most. That is reasoned, and its gain has not been measured alone.

The trial below had one log partition, the row store, and both sides on eight shared cores. Each side took 780,000 events in a partition, which is what one partition gets in a minute at the peak, and then the peak's 13,600 a second.
Each figure is one catch-up. The usual acknowledgement had a median of 4 to 6 ms and a p99 of 8 to 18. In the runs after the semicolons, the row nodes had the lowest priority, as if they were on other machines.

| entries under way, their events | the loop reads its sockets between them | the slower side's catch-up, s | ack median, ms | ack p99, ms |
| --- | --- | --- | --- | --- |
| 6, 768, as in 0.11.0 | no | 8.9 (cold), 7.0, 7.5; 6.5 (cold), 5.7, 5.0 | 41, 34, 33; 25, 24, 24 | 131, 113, 97; 89, 84, 64 |
| **6, 768** | **yes** | 6.3; 7.3, 6.1 | 19; 17, 16 | 66; 67, 47 |
| 6, 384 | yes | 8.4; 9.7, 6.2 | 22; 15, 14 | 73; 56, 46 |
| 3, 768; 3, 512 | yes | 8.0; 7.8 | 24; 16 | 73; 46 |
| 2, 768 | yes | 10.2 | 23 | 79 |
| 6, 256, at most 130,000 events a second | yes | 15.3 | 21 | 69 |

Entries commit in bunches, and the leader then judged six new ones in a row. Reading the sockets between them takes a third off the acknowledgements, at about the same speed. Smaller or fewer entries only cost speed.

Two runs of `bench --faults partition` had one log partition and eight cores. At 27,000 events a second the cores were full before the fault, with an ack p99 of 2.4 s. An earlier form of the slow start then needed about 14 s, and reads failed.
At 5,400 a second, a fifth of a partition's peak, the catch-up took 2.7 s with no failed call. `costly_live_posts_fail_reads` and `refill_stalls_the_survivor` each passed their one run. Both had passed at times before, so they stay open.

### At full scale, with no move

A later run, with none of these changes and no move, again needed 13.7 s. So the move was not the main cause, and my guess above was wrong in that.
The west's samples show that nothing was full. Row nodes kept half a core of workers busy. Log machines used 2 of 3 cores on average, and their loops half a core together.
By the bytes that arrived, each partition mirrored about 80,000 events a second, and all at the same pace. That is six entries for each 60 ms, and the worst log machine was losing 1.2 cores to its host.
So the slowest partition's entries in flight probably set the rate, and a backlog now has twelve. The lead over the visible cut still holds the quick partitions back. This has not been timed on separate machines.

## What is left

- **Acknowledgements still take three to five times as long in a catch-up,** where the aim is twice. Even at half the speed they did, so the wait is probably for cores and syncs, and not in the leader's queue.
- A backlog that turns dear after a long cheap stretch still enters a whole window at the old price, once.
- The end of an outage of control still crosses in one step if a log replica is away. A leader could reserve what it offers with one peer beforehand, so that any two replicas know the bound. That needs no clock, but it puts a further call before live cuts, so it was not built.
