# Two slow row nodes divide their shards

**On separate machines this was taken out again,** since it [did harm at full scale](#at-full-scale). Commit 5608b690 has its code, and [that case of the third copy](third-copy.md#two-starved-copies-of-a-shard) is still open.
The rule for one machine holds, and so does [the shorter trial](#the-trial-and-the-digests). The figures of the small cluster are of the first trigger.

## The problem

A cutover needs two verified row copies of each shard, but all three holders build all of their shards. So the second quickest machine of the worst three sets the move's time.
In [the full runs of 0.12.0](runs/where-the-time-goes-in-0.12.0.md), the usual machine had built its shards after 63 s and the deciding one after about 72. In the second run, two starved machines held the cutover for 25 s.
The trial then took another 1.75 s, since it counted only after the digests.

## The design

The plan was that all three holders take their shards in different orders. The code stood against that in two ways. A node builds five of its nine shards at once, so an order among them changes little. And its copies catch up only when the whole step has ended.
A node must therefore leave builds out, and the operator's pause already does that: the step skips the copy, and keeps what was fetched for it. So control sends a node a plan in which some shards are paused, and no message or format changed.

`SplitBuilds` divides the shards once the second of three nodes is 6 s behind both the first and the cluster's usual node, and by an eighth of the backfill's time so far. It needs no word of who is starved, since it goes by progress.
The quickest node builds everything, so every shard keeps one calm copy after the cutover. The paused copies then come from siblings' files, which costs a node that serves less than a build.
What a node had fetched ahead for its catch-up used to be dropped if the set of shards changed. It now serves any part of them.

On one machine only two nodes build, and control knows from their late timers who is starved. Two starved nodes there get every other shard from the start.

## Measured with cores of their own

One data center had three row nodes, each with an address and two cores of its own, and 15M events in nine shards, of which one held the content. Its other nodes shared two cores, under 1,500 events and about 150 pages a second. The machine had other work too.
Two row nodes were stopped for 45% of the time, in pauses of 5 to 25 ms. The fetch took 11 to 31 s, by how warm the log nodes were, so the times count from the end of the quick node's fetch. The builds took turns in sets of two or three moves.

| seconds after the fetch | nobody starved: cutover | whole | two starved: cutover | whole |
| --- | --- | --- | --- | --- |
| before | 18.6, 16.4 | the same | 30.6, 28.9, 28.7, 28.2 | the same |
| **the two slow nodes divide their shards** | 12.6, 15.6 | the same | **18.0, 20.6, 19.7, 19.4** | 35.3, 35.0, 34.6, 33.8 |
| all three divide them, in every large move | 13.5 | 23.2 | 19.3, 18.0 | 37.6, 30.9 |

- **Beside two starved nodes the cutover comes 10 s sooner, and the last copy 6 s later.** With a warm log, whole moves took 31 and 32 s, against 25 and 29 with nobody starved. They had taken 40 to 42, against 28 and 29.
- With nobody starved nothing is divided. Of that column's gain, 1.3 s are the trial's: the cutover followed the last verdict by 0.2 s, and had by 1.2 to 1.7. The rest is noise, since the builds themselves took 8 to 11 s.
- The table leaves out two moves without traffic, one beside an overloaded generator, and those of early versions. With two starved nodes, those versions cut over after 20.8, 29.0, 14.3 and 17.9 s. The first two are [wrong guesses](#wrong-guesses).
- No page failed. The page p99 while the third copies followed was 21 to 28 ms. So light a load says little about the full scale.

## At `box`

These ran once each on a 32-core machine, with `--seed 440817 --baseline-s 20 --after-s 2 --keep-list`. I gave each run 300 s, which ended three of them before they had printed their figures. Their times are from the logs, and their pages and answers are not known.

| code | `--starve` | copies live, s | move, s | whole, s | ack ratio until whole | page p99, worst 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| before | `none` | 69 | 82.8 | 104.5 | **1.56** | 17.9 |
| new | `none` | 60 | 72.2 | 93.4 | **1.28** | 10.0 |
| new | `row,list` | 59 | 75.0 | 126.1 | | |
| before | `row,row` | 107 | over 112 | | | |
| new | `row,row` | 70 | over 83 | 120.2 | | |

- Only 1.5 s of the gain with `none` are this change's. The builds took 44 and 34 s with the same code.
- One starved row node and one list node cost 4%, where 15% is allowed. Nothing here changed that case, so [the earlier 31%](runs/box-runs-of-0.12.0.md#trials) was probably the disk, as suspected.
- With two starved row nodes, the copies were live 17% later than with none, and had been 55% later. The earlier code's host was busier in that run. **The limit of 30% for the whole move is not shown.**

## At full scale

The first trigger wanted a lag of only 2 s, if that was set to grow to 6 s by the end of the builds. In [the first full run](runs/where-the-time-goes-in-0.13.0.md) it divided six of the sixteen groups, about 10 s into the builds. None of those twelve machines was starved: ten lost under 0.13 of their four cores, and two up to 0.3.
Their fetch had ended a second or two after a sibling's, and the rule took that head start for a difference in speed.

| seconds from the command | builds done | last digest |
| --- | --- | --- |
| the 36 machines that built all nine shards | 53 to 71 | 61 to 85 |
| the 12 that divided theirs | 54 to 65 | **92 to 145** |

So it gained nothing there, and cost `whole_s` a minute. A paused copy comes from a sibling only after the cutover, and one shard after another, at 6 to 17 s each. The small cluster above had hidden that cost.

The second trigger waited for a lag that had really happened. In control's model, two machines at half speed still cost a move under a fifth, and two that began 4 s late were no longer divided.
But the second full run failed it both ways. It divided one sound pair, which made the east whole after 133 s, where its other nodes were after 78. And it left alone the one pair that was slow, since the slower was still fetching.

So in two runs it had made seven divisions, none of which gained anything, and had missed the case that it was built for. It was taken out, and the code without it has not run at full scale.
A further try should first make a paused copy cheap, by copying several shards at once and before the cutover. That would also free `whole_s` from one slow machine, which now builds everything itself.

## The trial and the digests

| change | its own gain |
| --- | --- |
| Quick shadow reads count beside a node's digests too, which is the harder test. If a third copy is left behind, the other two still carry its share for 1.5 s first | 1.3 s above, and 1.5 s at `box` |
| Under a heavy load the share doubles every second, and is full for 2.75 s. That is as many calls as before, in 5.75 s for 7.75 | 2 s in control's model, if the digests are short. Digests under 3.9 s would otherwise lapse in the trial and be repeated, and a division halves them |
| A content shard keeps a place among the first digests | Not timed by itself. A move with an early version showed the fault again: that shard's cut came a moment later, and its digest began in the second wave |
| A trial that fails by the milder rule waits for a third copy, and tries that | None. Without it, a sick node that got a few shards would stop the cutovers |

## Options that lost

| option | why |
| --- | --- |
| **All three divide their shards,** as [this patch](split-builds-three-way.patch) to a draft of `SplitBuilds` does | In its one even run it gained nothing, and the last copy came 10 s after the cutover. Speeds are known only after a tenth of the build, and what a paused copy has built by then is lost. Every node then copies files while it serves, and any slow node holds the move. By arithmetic it would gain 3 to 5 s at full scale |
| Drop the spare copy in place of pausing it | Not built. The death of either other node would then cost a whole fetch |
| Divide them before the fetch | Not built, for the same reason. It would spare the row nodes a third of their bytes |
| No wait for a third copy's digest | Not built. It would save 1.25 s at most, since the other two must be tried with its load anyway |

## Wrong guesses

- A lag of 3 s, checked from mark to mark, showed only after 12 s of a build of 16. The rule then looked at where the lag was heading, which [was worse](#at-full-scale).
- I released each paused copy at its shard's cutover. In one move half of the shards cut over a round before the rest. Their third copies then kept a node busy, which held the rest for 13 s. They now wait for those.

## What stands in the way

The second quickest machine of the worst three sets the cutover's time, and the slowest machine sets `whole_s`. [The full runs](runs/where-the-time-goes-in-0.13.0.md#what-stands-in-the-way) measure both.

## Tests

The division's own tests went with it. `ThirdCopyTest`, `ShadowTrafficCheckTest`, `DigesterTest` and `AdvancerTest` have the other changes.
