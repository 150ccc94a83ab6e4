# One flow control

Current, but a partition's backlog now also has [a slow start](backlogs.md).

## Why it was replaced

The first design, which is described at the end, had grown to 2,049 lines and 86 constants, and caused most of the README's known issues. It probed for prices,
and it tried to catch up in 10 s after any load. That meant slowing live writes in a partition, and so guessing which of them were usual. Each wrong guess got another rule.
Its code is at 98af50ca: `WorkCosts`, `BulkWriter`, `LiveBatches`, `BatchAllowance` and `UsualTraffic`.

Now that [a long catch-up goes on serving](catching-up.md#a-longer-catch-up-goes-on-serving), live writes need not be slowed in a partition, and nothing has to know a usual rate.

## The design

- **One price.** The stores' lag says when a piece of work was applied. The weight applied, over the time in which any was waiting, is their speed.
- **One window.** `Window` lets a source have so many milliseconds of unapplied work at that speed. Bulk writes, live writes and the mirror each have one, and the smaller limit gives way first.
- **One fair queue.** When a window is full, callers take turns by weight. One that is under its share does not wait.
- **Two rates.** Bulk writes get an eighth of the stores' speed in a partition. While the link is up and either side trails the other, live writes keep to the peak for the cluster's size.

A caller is an address and a size of batch. A token alone would not do, since most apps have one.

## Options that were not taken

These were reasoned out, and not built.

| option | why not |
| --- | --- |
| stores report their working time | It misses a slow fetch, and a store uses more threads as it falls behind, so its busy share says little |
| control hands out credits to all gateways | Every live write would depend on a recent call to control. A gateway's own window needs only the status that it already has |
| slow live writes to whatever the other side applies | A starved side would cap the healthy one, to which its users have just failed over |
| a price from the window's own load, as a measure of spare time | Under light load something is always waiting, so the stores look fully busy |

## What failed

The model in `FlowControlTest` kept its limit of 2 s from an acknowledgement until both sides have applied the event.

| version | a steady import | an import that changes its kind | one that turns dearer than its weight | cases that fail |
| --- | --- | --- | --- | --- |
| work counts as applied once it is older than the lag and the gap between cuts | up to 15 s | 6.7 s | passes | 11 of 25 |
| by the time of the cut before the oldest unapplied one, and not before the other side could have objected | passes | 7.2 s | 4.3 s | 8 |
| each kind fills only what it has lately used, and a cut just made never counts as applied | passes | passes | passes | 0 |

Work that is taken for applied too soon makes the stores look fast, which makes the next slice larger, and that runs away. The lag in the stores' reports has the same flaw,
since a store reports when its step ends. So windows also go by the slowest shard's lag as of now.

A window collapses on stores that trail past its limit with no help from it. In `SlowCatchUpTest` the backlog then went one cut at a time, and had shown 19 of 30 posts when it should have ended. Such stores now get the least window whole.

A speed measured on a trickle is far too low. In a partition, a `Batcher` with 3,000 posts a second saved only 5,097 in 5 s. So a partition's eighth is taken of six times the sized peak,
or of the speed at which an import had kept the stores busy before, if that is less. Long texts are bound by the mirror and not by the stores, so it is also taken of at most 8 MB a second for each partition.

### What the old tests' limits found

The first version came with looser tests, which a review refused. With their limits back, they showed these faults:

| fault | how it showed | cure |
| --- | --- | --- |
| a bulk write began before control had given its pace | 650 events where 600 are allowed | an empty window asks first |
| a new rate charged for what was sent before it | a steady caller waited 1.9 s | only work under the rate is owed |
| a lifted rate let the whole queue out at once | a slower side abroad trailed by 8 s | the rate doubles every 3.5 s, and it trails by under 1 s |
| stores that stood still stopped the mirror for good | a lag of 100 s admitted nothing | the least window enters every half second, except a backlog that working shards still trail |
| the model paced a partition's import by another rule than the gateway | with the real rule, the other side still trailed 9 s after the heal | the speed from before the partition counts |
| an address got one share for each size of batch | five surges left a steady caller a sixth | addresses share first, and then their sizes |

### Kinds made a history load slowly

The model's imports were of one kind for seconds on end, and the benchmark's history is not. Its batches jump among four kinds, each new one started from 250 posts, and a full one blocked all the others.
These are single runs on separate machines, in events a second. The stores were idle in the slow ones.

| cluster | the first design | windows that start each kind anew |
| --- | --- | --- |
| 90 machines of one core, with cuts 400 ms apart | 142,000 | 55,000 |
| three partitions on 90 cores, over the first 40 s | 390,000 | 270,000, and 130,000 over the whole load |

I first blamed the noise of the samples, and smoothed it. The second row was measured after that, and a trace showed that the batches really differ. Now all kinds share one speed.
A new kind starts with a tenth of the window, and holds up nobody unless its own next slice is due. The speed falls only slowly while the stores have time to spare, since clients move between gateways.

On quieter machines, three partitions then loaded 25M events in 38 s, and release 0.8.0 in about 41. The new build also had cheaper list steps and log syncs, so the windows alone may still be a little slower.
The machines of one core loaded 192,000 events a second, with longer memories and a larger least window for their rare cuts, and before the shared speed.

## What is left

- It has about 1,300 lines, and 1,700 with its messages and the gateway's `LogWriter`, which the 2,049 included. The aim was 1,024.
- **A flood of live writes in a partition can cost reads after it.** On four cores that all nodes share, 200 callers saved 2.2 to 3.4 million follows in 55 s, which is three to five times the sized peak.
  The other side needed 28 to 48 s for them, with no idle core, and over a third of its time went to compiling cold code. It gained too little at first, so it refused reads for 3 to 37 s.
  The first design slowed such callers. `many_live_writers_outlast_a_partitions_catch_up` shows it.
- `import_that_turns_dear_delays_others` still misses its 3 s at times: a post showed abroad after 3.2 s, beside other tests on the same cores.
- A live fetch over a narrow link is sent twice if it outlasts its timeout, which larger slices make likelier.

## The first design

### The problem

Release 0.1.0 acted on store lag in the log's leader, in the cut planner and in the backfill's throttle, counting bytes, events and
milliseconds. An import of check-ins by users with 100 followers each was saved in 2 s and stalled both data centers for over 10. Its pace had
been learned on the follows before it, and lag showed the difference only once the events were acknowledged.

### The design

Control prices three kinds of event in the stores' time, and lowers a price only while work of that kind is held back and the stores
keep up. An unused price returns to its cautious start. Gateways slice and pace bulk writes, so the log has no flow control and
a live write never queues behind a held one. Log leaders report what mirrored events consist of, so a backlog is priced the same way.

Stores report nothing new for this. Counting their entries would miss the cost of a cold disk or a slow core, and lag
has both.

### What failed

We tuned it on a model of two data centers, which is now `FlowControlTest`. The figures are the longest time from an
event's acknowledgement until it is applied on both sides, and the share of the stores' time that the import gets.

| version | 40 µs a post | the other side five times slower | 1,000 µs a post |
| --- | --- | --- | --- |
| a target lag of 300 ms, one speed of learning | 2.3 s | 4.1 s | |
| 150 ms over the machine's own lag, its recent peak, and slow learning near the limit | 0.9 s, 90% | 2.1 s, 88% | 5.1 s, 87% |
| 120 ms, and a slow start | 0.9 s, 89% | 1.1 s, 88% | 6.7 s, 79% |
| the slow start also backs off | 0.9 s, 89% | 1.1 s, 88% | 0.8 s, 89% |

Lag is the age of the oldest unapplied cut, so it shows half of a backlog that grows at twice the stores' speed, and falls to
nothing between two large cuts. That is why the first target was too high.

That model has no noise, and its mirror takes no time. On real machines the history then loaded at half of 0.1.0's rate, with idle
stores, because the mirror's ordinary transit counted as a backlog. It no longer does; [the runs](runs/runs-of-0.2.0.md) have the rest.
On a model with noise and a far side five times slower, events then took up to 3.9 s to apply there. A slower-learning variant, with a target of 200 ms,
kept that to 2.0 s, but needed looser bounds on the plain model and never ran on real machines, so it was not taken.

On a local cluster, 130,000 such check-ins took 20 s and failed no other call. Before, they were acknowledged in 2.8 s and 15 of another
user's 151 writes got 429. The machine's load average was above 120 in both runs.

A price is still an average. An import that turns at full speed from authors without followers to authors with many overshot,
until gateways began to [weigh each request](bugs/import-that-turns-dear-delays-others.md).

### A full list store

On a real cluster the first version stopped an import at 77% of the list node's heap, not 70%: half a second of writes
was on its way. Bulk writes now slow when a second's growth would fill the node. The limit itself is in [the list store's entry](list-store.md#one-limit).

### The backfill

The old rule needed two bad periods of 250 ms running, each with several slow acknowledgements. A disk that stalls once a second never meets
the first condition, and light traffic never the second. Slow acknowledgements beyond one in a hundred now add up to a debt, and the
pace cannot rise until it is paid. The floor went from 10% to 3%. `BackgroundPaceTest` has both cases. At first only good acknowledgements repaid the debt, which under light traffic
held a rollback at the floor for over a minute, so time repays it too. The price is a slower move on a machine whose stalls begin with the
move for another reason: with one period in twenty stalled, it runs at about half its pace.

## The second design, before it shipped in 0.9.0

Commit fdcbd1d9 replaces all of this with one measured price, one window and one fair queue, in about 1,190 lines. The history keeps it without its changes, and its own version of this entry has its design and figures.
It was held back because `many_live_writers_outlast_a_partitions_catch_up` fails on it. The catch-up took 29 s for 55 s apart, which meets the promised rate on average, and yet 77 reads got 503.
A slow start may fall below the running average in `CatchUp`, but that was not traced. About twenty other scripts, the system tests and the benchmark have not run on it.
