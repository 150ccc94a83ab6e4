# Where the time goes in 0.11.0, at full scale

## The questions

[The run of 0.10.0](where-the-time-goes-in-0.10.0.md) was held by the log's pace, by one slow row machine and by late list digests. Its slow pages came from starved list and load machines. One machine cannot show whether the cures work where each node has a few cores and a network of its own.

- Where does the move's time go now that the log only sends events, and two copies cut over?
- Do the second list copy, the gateways' weights and the load machines' handovers keep the worst 10 s under 30 ms?

## The method

It was one run of `bench --scale full --seed 6093317 --baseline-s 60 --after-s 40` at 43aa6133, whose product code is that of 0.11.0. [Its last line](full-0.11.0.json) has `wrong` 0, and **22 refused writes.**
The machines were as in 0.10.0's run, but each side had 20 list nodes in place of 10, so that two list copies fit. That makes 454 cores. `--content-shards 5` kept the row nodes' shards as they were, where `deploy` would have chosen eight.
This was the only start, and it used 228 core-hours. The hosts differed: bare pages were quicker than in that run, and the east's row machines lost three times as much. So small differences between the two runs say nothing about the code.

## The move took 183 s, and 226 until every copy was verified

**It is no shorter than 0.10.0's 187 s, and the limit is still about 35.** The west alone took 151 s. The table is made as [the earlier one](where-the-time-goes-in-0.10.0.md#the-move-took-187-s-where-the-limit-is-about-35) is.

| stage | half, 90%, last | computing | sending | waiting for the disk | stolen | idle | what it waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fetch, row machines | 79, **116, 118** | 31% | 24% | 1% | 5% | 39% | the log in the west, which took 71 s, and slow relays in the east, which took 96 | Two eastern machines lost 34% and 44% of their cores. Two more ended with them, one of those with 55% of its cores idle |
| the same, log machines | | 25% | 34% | 3% | 8% | 30% | their fixed rate | |
| build | 130, 154, **173** | 89% | 3% | 2% | 2% | 4% | nothing | the machines that fetched last. One needed 192 CPU-s for the others' 150 |
| catch-up | 135, 162, **182** | 77% | 3% | 1% | 1% | 18% | | the same |
| row digests | 156, 196, **226** | 71% | 5% | 5% | 4% | 16% | | copies that trail. After the cutover their nodes digest one shard at a time, with half of their cores idle |
| list digests | 159, 187, 191 | 18% | 9% | 0% | 6% | 67% | the row copies | They are compared once more with the copies that trail |
| cutover | 151 in the west, 183 in the east | | | | | | the last shard that had two verified copies | |

| one row machine | 0.10.0 | 0.11.0 |
| --- | --- | --- |
| CPU-s of computing: fetch, build, catch-up, digests | 117, 133, 20, 34 | 106, 150, 20, 33 |
| the least time on its four cores, with sending | 99 s | 100 s |
| seconds for a build, and the share of its cores that computed | 50, 67% | 42, 89% |
| seconds for the catch-up | 13 | 7 |
| GB written and read | 33, 37 | 21, 15 |
| GB of row files for one copy | 68 in 0.9.0's run | 61 |

## Requests

| ms | typical | slowest 1% | the same, in the worst 10 s | where the slow ones spent their time |
| --- | --- | --- | --- | --- |
| bare messages of a page, before the load; each store and side | 8 to 12 | 22 to 34 | 24 to 41 | |
| a page in the baseline | 6.8 | 20 | 24 | 19 ms outside the gateway |
| in the move | 7.0 | 20 | **32** | 20 ms asking the log for own writes |
| while copies trailed | 7.1 | 19 | 25 | 19 ms at a row node |
| on the row store | 7.7 | 20 | 27 | 28 ms outside the gateway |
| bare messages of a write | | 34 to 62 | | |
| a write in the baseline | 18 over the run | **48** | | 18 to 30 ms in the commit |
| in the move | | **63** | **189** | 28 to 51 ms in the commit |

- **Pages gained the most.** Their worst 10 s fell from 94 ms to 32, and list nodes no longer appear among the causes. Two load machines passed on 60% and 68% of their share, and the busiest gateway served 16% of its side's reads.
- **The worst window and the refused writes came just after a western log leader handed over** for a starved host, 15 s into the move. Writes paused for 444 ms, and 22 got 503 and were saved when they were sent again.
  The other 90 hand-overs of the run refused none, and so did the 78 of 0.10.0's run. I do not know whether the sync beside the leader's loop has a part in this.
- The ack ratio was 1.33 until the cutover, where 0.10.0's was 1.81.
- Loading the history took 730 s. The west had sent its half after 425 s, and the east after about 725. The sides were as uneven in both earlier runs, and the cause is still unknown.

## What stands in the way

1. **The fetch is still two fifths to a half of the move.** Log machines and row machines each had about a third of their cores idle, so I take the west's 71 s for the log's fixed rate. A higher rate would probably cost acknowledgements, which already miss their floor.
2. **Slow relays still hold the others.** The substitutes let eleven eastern machines end 20 s before the four slowest, but those eleven took 25 s longer than the west's.
3. **A quorum does not help when two copies of a shard are slow.** Four of fifteen machines were late, and every shard waits for the last one.
4. **A build cannot begin before the fetch has ended,** and a row machine needs 100 s of all its cores. So 120 s needs more row machines or a build that overlaps the fetch, and 60 s needs both.
5. **Copies that trail are verified too gently.** That made `whole_s` 43 s longer than the move, and their nodes are not ready meanwhile.

## Wrong guesses

I expected the quorum and the cheaper log to bring the move near 120 s. The changes removed waits from the build and the catch-up, but packing added as much CPU as the fetch saved, and nothing made the fetch much shorter.
