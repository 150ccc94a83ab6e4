# A log machine whose disk stalls

Current. It adds disks to the rules of [hand-overs](hand-overs.md), and to the relays' [choice of followers](move-pipeline.md).

## What happened at full scale

In [the second full run of 0.12.0](runs/where-the-time-goes-in-0.12.0.md), one of a side's twelve log machines had a disk that stalled in spells of 10 to 100 s. That side's ack p99 was about 800 ms, and its fetch took 87 s where the other's took 55.
The link was first inferred from timing. The nodes' logs and the machines' samples show how it came about.

- **Leaders fled to that machine,** since it lost almost no cores to its host. Six hand-overs aimed at it in the first 30 s of its longest spell, and only two of them were called off. It also got its own partition back as the preferred leader, within seconds of that spell's end.
- **It never handed over for its syncs.** That rule needs five syncs of 100 ms in a row, and a stalling disk has quick ones in between. The lead only left when a stall was long enough for an election, or for losing touch with control.
- **For 54 s the fetch waited for the two partitions that it followed.** It sent 2 to 10 MB a second, and most other log machines had nothing left to send. A slow follower keeps a tenth of the chunks, each of 24 relays finds out by itself that it is slow, and a partition's chunks are kept in order.

## Leaders

| option | verdict |
| --- | --- |
| let the two followers commit without the leader's disk | No. A replica that has served an entry [must still have it](syncs-beside-the-leader.md#options) after a power loss |
| the machine's time of waiting for the disk, from `/proc/stat` | It is also high on a sound disk in a move, and does not say what a sync takes |
| the mean of a replica's syncs | One stall among hundreds of quick syncs hardly shows |
| the time that syncs spend beyond 10 ms | Disks of 11 and 14 ms would differ fourfold |
| **the length of the sync that a write meets, averaged over time** | Chosen, in `SyncDelay`. That is the sum of the squares of the syncs' lengths, divided by the time |

Syncs of 60 ms give 60, syncs of 1 ms under 1, and a stall of 250 ms gives 12.5, which fades within seconds. At 15% of stolen time a commit's p99 is about 12 ms higher, so `Burden` takes a millisecond for a percent, and the rule for starved hosts does the rest. That rate is a rough guess.

- **A single stall moves no lead,** since a sync counts as 250 ms at most. It takes two within about eight seconds.
- **A follower reports its peak,** which fades with a memory of a minute. The leader leaves only if its own present figure is three times that. So stalls that meet the replicas of a shared disk in turn move nothing.
- **A disk is avoided** while its peak is 10 ms or more and twice the leader's. That holds for the flight from a starved host, for the preferred leader, and as a preference when a leader must hand over.
  Among disks that are slow alike, none is avoided, and stolen time decides as before.
- The figure is kept for each replica, and not for each node. The three replicas of a group sync the same entries, so they can be compared.
- The rule of five slow syncs stays. It also serves control, and groups with too few writes for this figure.

`one_stalling_log_disk_slows_all_writes` delays one in fifty of a log node's syncs by 300 ms, under 50 writes a second. It ran on four cores of a busy machine, with the builds in turn, but for the last run, which came later. The figures are for 30 s, from 10 s after the first stall.

| | seconds in which that node led | ack p99, ms |
| --- | --- | --- |
| before | 6, 19, 5 | 283, 300, 385 |
| now | 0, 0, 0 | 35, 33, 26 |
| now, with a sound disk | 30 | 37 |

**A worse disk did less harm.** With a fifth of its syncs, reads and writes delayed, the node led nothing in either build, and the p99 was 30 and 32 ms. So a stalling follower does not slow the writes, and the harm came from a disk that looked sound between its stalls.

## The fetch

| option | verdict |
| --- | --- |
| give a slow follower under a tenth | Each relay must still meet it once, and it asks for only about 14 chunks of a partition in the whole fetch |
| the relay also asks the other follower after a delay | A relay cannot tell a stalled disk from the queue for the log's pace, which is up to 2 s. So sound nodes would read chunks twice |
| the log node goes by its `SyncDelay` | That misses slow reads and starved threads |
| **the log node declines chunks while its reads trail** | Chosen, in `ReplayReads`. It knows when each read began, and so all relays learn at once |

A node declines new chunks while it has a read that is over 250 ms old, and a chunk that it has been reading for a second. The relay then asks the other follower, and then the preferred leader. If all three decline, it insists, so nodes that are slow alike cost only three short refusals.
Only [circles of both sides](relays.md) allow this. In a short replay, each team keeps to its follower, so that the copies stay separate builds.

One data center with three log nodes, three row nodes and three partitions ran on six cores of a busy machine. It held 15.2 million likes, which are about 150 chunks, and took 30 writes a second. One log node's reads of its segments were each delayed by 200 ms.

| the slowest row node's fetch, s | sound disks | one slow disk |
| --- | --- | --- |
| before | 11.7 and 5.9, both on nodes that had just started | 15.6 and 26.7 |
| now | 7.8 on nodes that had just started, and 3.6 | 5.1 and 5.1 |

The slow node declined 37 and 41 chunks. In the run on cold nodes, all three declined 31 to 43, and in the warm run with sound disks none did.

## What is left

- **Neither change has run with a slow disk on separate machines.**
- Writes wait out the first two stalls of each spell that meets a leader.
- A disk that is slow only in its reads keeps its leaders. A leader's loop reads the identity index, but followers make no such reads, so there is nothing to compare them with.
- A replay's lookups of earlier posts and of sums cannot be declined. They leave a slow node only after 5 s.
- The simulation's slow disks now delay a log node's background reads too, but its logs are too short for circles of both sides. So no ordinary seed declines a chunk. In a build with such circles at any length, and with limits of 0.3 and 1 ms, 60 seeds passed with 17,250 declined chunks and five hand-overs for a disk.
- At `box`, the cost of declines on sound disks has not been timed by itself.
