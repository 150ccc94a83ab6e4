# Cutting over on two copies

Current.

## The problem

Every shard waited for its slowest copy, and all shards for the slowest shard.

| run | what it showed |
| --- | --- |
| 0.9.3 on 206 cores, with busy hosts | Eight of nine row nodes had built their shards after 91 s, and the ninth after 129. The cutover came after 203 s. Shards that had been verified meanwhile were digested again |
| 0.10.0 at full scale, a move of 187 s | Nine in ten row nodes had ended their build after 139 s, and the last after 163. It had lost 14% of its cores to its host. The others stood idle for 25 s |
| 0.10.0 at `box` | Six copies put 20 GB on one disk, which takes about 8 GB quickly and then a third as fast. No setting of the throttle gave both a short move and quick writes |

Control could already go without a copy. But it first waited for a third of the replay's time, and for 20 s at least, so that hardly ever happened.

## Separate machines: leave the slowest behind

All three copies are built, since nobody knows beforehand which machine will be starved. The wait for the third is now 3 s, or a thirtieth of the others' time.
In control's model, a row node at half speed lengthens a move of 75 s by under a tenth (`ThirdCopyTest`). One with a replay of 80 s beside two of 30 s ends after 45 s, and took 62 (`ParticipantsTest`).

No wait at all was not tried. A copy that is a second late would then cost a verification of its own, and small moves would seldom end whole.

Since 0.12.0, a copy gets no wait at all if its progress says that it could not end within it. A late digest gets a flat 3 s, since it needs no verification of its own. In control's model the move of 45 s above takes 42. At full scale both waits together had been up to 9 s.

### A node whose copies trail

In [0.11.0's full run](runs/where-the-time-goes-in-0.11.0.md), such nodes digested one shard at a time, which made `whole_s` 43 s longer than the move. That rule was meant for the daily verification, and now holds only while all the copies that are being digested already serve.
A node also counted as serving from its first verified shard on, and then gave up half of its cores, or its idle threads. But gateways keep away from it while it is busy, for a minute after the cutover. So `ReadDuty` lets it go on as in the move, for as long as they do and each of its shards has two other copies to read.

In the first full run with this, all copies were verified 15 s after the cutover. That run had 24 row machines a side in place of 15, so not all of the gain is this change's.

### The trial beside the digests

Shadow reads began in the last third of a node's digests, and their share needs 6 s to rise. With digests of 4 s, a cutover on separate machines came 6.5 s after the last one. The verification of half of the shards had lapsed by then, and was repeated for 5 s more.
They now begin when a node has caught up. In control's model, digests of 6 s are followed by 2 s of trial and no repeat.

### What was left alone

These rest on arithmetic, and were not built.

| idea | why not |
| --- | --- |
| A shard's digest while others still build | A row machine builds all of its shards at once, with 89% of its cores computing, so they end together and a digest would only take their cores. The verified cut must also follow the catch-up. What shortens the digests is less CPU for each byte, or more machines |
| When two copies of a shard are slow, ship the quick one's files | A node's share took about 48 s at the copying rate in 0.11.0, and the slow nodes were 25 s late. Their hosts would starve the copying too |
| Or cut over on one row copy and the list copy | The list copy is not durable, and one row node cannot carry its team's reads |

### Two starved copies of a shard

This is open. [Letting the two divide their shards](split-builds.md) was built, and taken out again. In [the second full run of 0.12.0](runs/where-the-time-goes-in-0.12.0.md), two of the three machines that held the same nine shards lost about 40% of their cores. Their copies were live 13 and 25 s after the sound machine's.
The quicker one then took 23 s for its digests, and the sound one 10. The other shards had been ready for 22 to 31 s by then.
A side's 24 machines form eight such threes. So two starved machines meet in 9% of moves, two of three in 25%, and two of four in 47%.

None of these had been built then. The gains are arithmetic from that run's logs.

| idea | what it would have gained | why not |
| --- | --- | --- |
| The other shards cut over first | nothing, since the move ends with its last shard | Pages would need both stores meanwhile |
| Spread each machine's shards over all machines of the other teams | nothing by itself | Any two starved machines of different teams would then share a shard |
| The two starved machines each digest half of the shards first | about nothing | The slower one was live only 12 s before the quicker one had ended |
| **They each build, catch up and digest half of the shards first** | most of the 25 s | It is the one real cure. But control must know who is starved when the builds begin, and must then verify a shard on whichever two copies have it, while the rest of both nodes' work stays paused. A host that calms down or gets busier spoils the split, and one machine cannot measure that |
| Keep a place among the first digests for the content shard | 3 to 4 s | That shard takes the longest, and is meant to go first. But on the deciding machine it began in the second wave, probably since it reached the cut a moment after the others, and ran alone for its last 3.6 s. It is the next thing to try |

### How the late copy is verified

Until now, a late copy stopped at the cut that had passed, digested it, and was compared with that digest. The rest of its catch-up was never compared.
That is the hole of [copy-goes-wrong-before-its-cutover](bugs/copy-goes-wrong-before-its-cutover.md) again, and with a short wait it would have been the usual case.

| option | verdict |
| --- | --- |
| The digest that passed | Kept only for a copy that had caught up when the cut was named, and was slow to digest it |
| A whole verification at a later cut | It reads both serving copies again, just after they have taken the reads. At `box` that is 11 GB more, by arithmetic |
| The late copy and one serving sibling | Half of that. But siblings share their code and their relays, and a shipped copy its very files |
| The late copy and a list copy | Chosen. The list copy is idle after the cutover, needs no disk, and is the only independent witness |

One vote against one decides nothing. Control's usual rule would bar both sides for it, which is an outage. So this narrow verification can only pass, and on any difference all copies are compared.

The plan tells the other copies to skip the cut. Only the leader knows whom it has excused, so a new leader names another cut. A leader of 0.10.0 would wait for those copies for ever, so nobody is excused until the cluster has recorded 0.11.0.

A slow list copy is left behind in the same way, where a shard has several. It goes on digesting, and is compared with the digest that passed. The record has one bit for all list copies, so a new leader has it verified again.

## One machine: build two, and ship the third

Three builds on one machine end together, so leaving the slowest behind gains nothing. A large move there makes only two nodes holders. After the cutover, the third is an empty seat like any other,
and gets a sibling's files. That needs no fetch and no sort, and [replay-or-ship](replay-or-ship.md)'s objections do not apply: the cores are not idle, and the shard has two builds and a list copy.

| run | cutover, s | whole, s |
| --- | --- | --- |
| 0.10.0 at `box`, with three builds | 80 to 86 | the same |
| six runs at `box` with two builds, and the row nodes held to 6 or 8 cores by a trial of the new pace | 66 to 83 | 91 to 117 |
| 0.005 of the full size, on eight cores of a busy machine, before and after that pace and the read-ahead | 58, 45 | 81, 59 |

**These rows do not compare the two designs,** since the pace differs too. [A later trial](even-load.md#options-that-lost) did, and three builds tripled the ack p99. The first choice rested on arithmetic and on prototypes: those moved `box` in 49 to 64 s with two copies a side, and in 74 to 92 s with three under like settings.
In three of the six runs, the disk slowed down once about 8 GB had been written, so six copies at once would write half of their 16 GB after that.
Three at once is what `BuildOrder.first` gives for a small or held move. The third copy took 25 to 34 s at `box`, where 2.7 GB at the copying rate of 128 MiB/s need 20. So `whole_s` was over its floor of 85 s in 0.11.0.

- A small move builds all three. Its time is the trial's, so it would only lose a copy for a while. So does a held move, which is in no hurry.
- Two builds have no slack, so control picks the nodes that are least starved. An idle node shows no load, but its timers run late: each reports when over 15% of its last hundred ticks were 3 ms late.
- If one node dies, or trails the other by a fifth of the replay for 3 s, the third begins at once. It then starts from nothing, so in control's model a node that drops to a tenth of its speed costs such a move up to half more.
  A node that is slow only in its digests is waited for.
- **A wrong guess:** the gap first counted at once. Progress comes in leaps, so the simulation's short moves called the third copy in on most seeds.
- Each shipped shard catches up by itself, so the third node makes a small replay every second or two. One replay for all would keep its digests from overlapping the copying. It was not tried.

## `finish` waits

It keeps the list copy until every seat has had a verified copy, also if that seat's node is dead. The shard is then `blocked`, and names the node. Going on without it after some seconds would have let a plain restart of the trailing node free the list copies.
A second move still finishes beside a dead node, as it did, since its shards finish together.

## All shards at once, or each by itself

They still cut over together. Each by itself was not built, since it cannot shorten the move: that ends with the last shard either way. With three row nodes every node has every shard, and no node is tried until its last digest has ended.
With more, an early shard would serve from nodes that then digest only one shard at a time.

What the wait did cost was a second verification, because a passed one lapsed while other shards were still being built. It now stays good for up to a minute of that. What a copy applies in that minute is not compared, like all that it applies after the cutover.

## Tests

`ThirdCopyTest` steps control through each case. `TrailingCopyTest` gives a trailing copy three causes in the simulation, and meets each with kills, a rollback and a purge. It also plants a bug that drops one step of the new copy.
Seeds with a 5 in the place of the hundreds have their row nodes on one machine. `chaos` has the fault `trailing_copy`, and `faults/verification/third_copy_goes_wrong_in_its_catch_up.py` garbles a text on real processes.
