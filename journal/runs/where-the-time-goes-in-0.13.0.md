# Where the time goes in 0.13.0, at full scale

## The questions

These were written before the runs. [The runs of 0.12.0](where-the-time-goes-in-0.12.0.md) took 86 and 157 s, and their writes felt the fetch. One machine cannot show whether the cures hold where each node has a few cores, a network and a host of its own.

- Does the move take at most 70 s on the same 556 cores, and what holds it then?
- Do acknowledgements stay within 1.25 times their baseline, now that [chunks come from the idle log machines](../chunks-from-idle-machines.md)?
- Do pages stay under 30 ms in their worst 10 s, beside what bare messages take?
- What do a power cut and a minute's partition cost at the full rates?

## The method

The machines were those of 0.12.0's second run: on each side 12 log machines, 24 row machines, 20 list machines and 12 gateways of 4 cores, and 3 control machines of 2, in three zones. That is 556 cores, and another 24 machines sent the load.
They were fresh and taken as they came, 60 ms apart, and `deploy` had no options. The command was `bench --scale full --baseline-s 60`.

| | [the first run](full-0.13.0-faults.json) | [the second](../../results/full.json) |
| --- | --- | --- |
| commit and seed | 3611dfc8, 3924224 | 5608b690, 8544484 |
| two row nodes [divide their shards](../split-builds.md) | on a lag of 2 s | on a lag of 6 s, and an eighth of the backfill's time |
| bare pages' p99 in the worst 10 s, ms | 40 to 47 | 20 to 36 |
| bare writes' p99, ms | 49 to 61 in the east, and about 190 in the west | 22 to 31 |
| cores that a log machine lost to its host in the fetch | 0.3 | 0.2 |
| core-hours | 276 | 216 |

These were the only two starts at full scale. Bare messages ran before and after each, for each side and store, and the lower figures stand here. The runs differ in code and hosts, so they are no series.

## The move took 107 s in the worse run, and 74 in the other

| | first run | second run | goal | 0.12.0's two |
| --- | --- | --- | --- | --- |
| the move, s | **74** | **107** | 70 | 86, 157 |
| the same for the east and the west | 70, 74 | 71, 107 | | |
| until every copy is verified, s | **148** | **212** | 120 | 101, 194 |
| page p99 in the worst 10 s, ms | **37** | 18 | 30 | 28, 61 |
| ack ratio: until the cutover, until every copy is verified | **1.71, 1.65** | 1.18, 1.04 | 1.25 | 1.93, and one that means nothing |
| the same in the worst 10 s | **8.6** | **19** | 2 | |
| wrong answers, and failed calls with no fault | 0 | 0 | 0 | 0 |
| loading the history, s | **545** | 399 | 480 | 585, 558 |

**No run met every goal, and verifying every copy has become slower than in 0.12.0.** The limit is [about 35 s](where-the-time-goes-in-0.10.0.md). Times below are from the command on, for half of the machines, nine in ten and the last. The shares are of the machines that had ended by the 90%.

| second run | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, eastern row machines | 33, 35, 38 | 45% | 34% | 1% | 8% | 13% | their own cores | they needed an eighth to a quarter more CPU |
| fetch, western row machines | 45, 47, **111** | 39% | 29% | 1% | 6% | 26% | probably the slowest of them | one needed 2.8 times the others' CPU, and another 1.5 times. Neither lost a tenth of its cores |
| the same, log machines | 46 | 21% | 33% | 3% | 4% | 39% | the row machines | |
| build | 61, 71, **161** | 81% | 3% | 4% | 1% | 11% | nothing | the same two, and two eastern ones that had divided their shards |
| catch-up | 62, 74, 174 | 72% | 3% | 1% | 1% | 23% | | the same |
| row digests | 71, 107, **212** | 68% | 8% | 7% | 1% | 16% | copies that trail are digested after the cutover | the same |
| cutover | 71 in the east, **107** in the west | | | | | | nine shards, for about 22 s | both slow western machines held those nine |

| first run | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, row machines | 39, 41, 42 | 43% | 34% | 1% | 8% | 14% | their own cores | they lost 9 to 19% of their cores |
| the same, log machines | 41 | 23% | 32% | 4% | 7% | 35% | the row machines | |
| build, or copy | 59, **124, 140** | 64% | 8% | 5% | 2% | 22% | the cutover, before any copy begins | twelve had divided their shards |
| row digests | 70, **132, 144** | 43% | 15% | 5% | 3% | 35% | those copies | the same |
| cutover | 70 in the east, 74 in the west | | | | | | two verified copies of every shard, and the shadow reads | |

| one row machine | 0.12.0's first run | the second run now |
| --- | --- | --- |
| CPU-s of computing: fetch, build, catch-up, digests | 71, 73, 6, 17 | 64, 64, 5, 19 |

**Dividing the shards did harm in both runs, and was not used where it was needed.**

- In the first, control took twelve row nodes for slow, none of which had lost a tenth of its cores. They built their five shards no sooner than the others built nine. They then copied the rest one after another, at 6 to 17 s each, and had verified them after 92 to 145 s. Every other node had after 85.
- In the second, with the stricter rule, one eastern pair still divided, 3 and 5 s behind the median fetch. That pair ended after 89 and 133 s, and the rest of the east after 78.
- The two slow western machines did not divide. The slower was still fetching when the other had built everything. So the cutover waited for one at 1.6 times the usual CPU, and `whole_s` for one at almost three times.

In the west's fetch, a sound row machine took in 230 MB/s, as in the east. But it took almost nothing for about 4 s near the start, and only a third as much in the last 12 s. I did not find out why.

## Requests

| ms | first run: p50, p99, worst 10 s | second run |
| --- | --- | --- |
| a page in the baseline | 8, 26, **37** | 6, 15, 17 |
| in the move | 8, 20, 28 | 6, 14, 18 |
| while copies trailed | 8, 19, 22 | 7, 14, 17 |
| a write in the baseline | 17, 52 | 15, 34 |
| in the move | 19, **89**, 449 | 15, 40, **639** |

| the usual second's ack p99, ms | baseline | fetch | afterwards |
| --- | --- | --- | --- |
| first run, east | 32 | 41 | 34 |
| first run, west | 49 | 63 | 72 |
| second run, east | 25 | 35 | 29 |
| second run, west | 30 | 34 | 25 |

- **Pages beat bare messages in both runs.** The first run's worst 10 s were its baseline's first, in the west. One page in eleven of that baseline missed the hot set, and the slowest waited for their gathers.
- **The fetch raises the usual second's ack p99 by 13 to 40%,** where it used to double it. Log machines sent 27 to 137 MB/s each, by their idle cores.
- **One second sets each run's worst 10 s of writes.** It came after the fetch both times, with a p99 of 651 and 836 ms, while one log machine waited for its disk five or six times as long as the others. So it was probably one stall, which [moves no lead](../a-stalling-log-disk.md#what-is-left).
- In the first run's west, one log machine lost two thirds of its cores throughout. The busiest of the others had only a third of its cores idle, with no fetch, and writes were slowest then.

Near the end of the second run's load, one western list node found its memory short and dropped three spare copies. It had built them again two minutes later. No other list node did that in either run, and the cause is not known.

## Faults at the full rates

They came in the first run's last phase, on the row store, once each. The power cut killed the processes without closing their connections, and emptied the page cache and `/dev/shm`. It kept the unsynced writes.

| fault | cost | floor |
| --- | --- | --- |
| a power cut of the east, for 11 s | **Reads failed for 42 s** from the processes' start, and writes for 13. The page p99 was then **50 to 57 ms** for 70 s, and still 38 or more three minutes after the start | 30 s |
| a partition of 63 s, in that time | No call failed. The catch-up took 9.8 s. The page p99 of its worst 10 s was 88 ms in the east and 63 in the west | 10 s |

After the power cut, control was ready in 9 s, most log nodes in 10 to 12, the row nodes in 36 to 39 and the gateways in 40. No probe was late, and the final check found nothing.

## What stands in the way

1. **One slow row machine holds `whole_s`, by 79 s in the second run.** It builds all of its copies itself, though its siblings' were verified long before.
2. **Two slow holders of a shard still hold every shard,** by about 22 s. The rule that should have divided their work picked the wrong pairs, and [was taken out](../split-builds.md#at-full-scale) after these runs. Without it, the first run would probably have been whole after about 85 s, and the second no sooner. That has not run.
3. **A sound side takes about 70 s:** 33 to 40 for the fetch, 20 for the builds, and 15 for the catch-up, the digests and the trial. Row machines are 77 to 84% busy in the first two, and two fifths of the fetch's work is sending. So it takes fewer bytes between row nodes, or less work for each entry.
4. **A log disk's stall of under a second breaks the worst 10 s of writes,** with or without a move.
5. **After a power cut, the row nodes' catch-up takes 25 s,** and the hot sets take minutes to fill.

## Wrong guesses

I expected the log's rate to bound the fetch once it followed the idle cores. It gave more than the row machines could take.
The division of shards was tried with starved machines only. At full scale, sound machines differ by enough to set it off, and the slow ones had slow processors and lost few cores.
