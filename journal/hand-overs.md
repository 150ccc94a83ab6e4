# Hand-overs of a log's leader

Current. [Acks](acks.md#starved-leaders) says why a starved leader hands over at all, and [a-stalling-log-disk](a-stalling-log-disk.md) how a slow disk counts.

## Do they help?

A full run has about 90, and one of them once [refused writes](bugs/hand-over-refuses-writes.md). So I sorted the 2 s windows of [a run on separate machines](runs/the-write-path-at-full-scale.md) by what a log machine lost to its host, and by how many partitions it led.

| a commit's p99 in ms, and the windows | leads one | two | three |
| --- | --- | --- | --- |
| loses under 5% | 14 (377) | 12 (325) | 16 (359) |
| 5 to 10% | 17 (79) | 17 (47) | 21 (53) |
| 10 to 15% | 21 (30) | 19 (24) | 23 (9) |
| 15 to 25% | 26 (21) | 23 (10) | |
| over 25% | 63 (21) | | |
| under 5%, in a second run with a move | 14 (204) | 17 (152) | 19 (200) |
| under 5%, at twice the peak | 16 (15) | 21 (101) | 28 (47) |

**They help.** A machine that lost over 25% still lost about 30% ten seconds later, and nearly every write waits for every leader. Switching them off for slots of 12 s showed nothing, since the leaders had left those machines already.

**But leaders gathered.** Half of all partitions were led from machines that led three. Each further one costs about as much as 3 points of stolen time at the peak, and 10 at twice the peak.
So a follower now reports its node's crowding, at 5 points for each third of the node's groups that it would lead. The leader adds that to the follower's stolen time, picks the lowest, and stays unless it gains 10 points. That rule comes from this table, and its gain was not measured. A full run with it refused no write before its planned faults, with about six hand-overs a minute.

**The worst spell came from a hand-over that did not happen.** For 26 s, a side's ack p99 was 70 to 170 ms, because a machine that lost 45% of its cores went on leading. One of its followers was starved too.
The other had been sound again for some time. But it had handed over itself just before, and so rested for 30 s, and then the trial's setting forbade hand-overs. A leader that leaves a starved host now takes no rest, since its stolen time already keeps the lead away while that matters.

I also thought of switching them off in an import. But a sound machine with three leaders committed a bulk append in 47 ms, and a starved one with one leader in 93.

## How one can stall

`HandOverWritesTest` sends a write each millisecond, and stalls one machine for 400 ms at a step of the hand-over.

| fault | 0.11.0: the slowest write in ms | now |
| --- | --- | --- |
| the old leader's last answers are late | refused | 33 |
| it pauses after it has called its successor | refused | 30 |
| it loses power then | refused | 19 |
| its messages to the successor are late | 405 | 19 |
| the successor pauses before it has asked for votes | 402 | 54 |
| the third member pauses | 37 | 18 |
| the old leader pauses before it has called | 404 | 403 |
| the successor pauses once it has asked for votes | 409 | 409 |

- **A leader that could as well stay waits 40 ms for its successor,** from the moment when it has committed everything. It then runs for the next term itself, and offers nothing for 5 s. It used to wait a second, and then leave the group to an election.
  Both run for the same term, so a leader that was only paused cannot unseat a successor that has won. On separate machines this happened in 4 of 172 hand-overs.
- **A gateway asks the other two replicas after 20 ms of silence,** and again each time that the silence has doubled. It used to ask after 150 to 200 ms.
- **It stays with a node that names itself** for 100 tries in place of five, since the next replica may be the starved one.

The last two rows are a pause of whoever leads, as at any other time. Only an election ends that, after 500 ms.
I did not let the old leader take the lead back after it has voted. It is the machine that pauses, so it would often wake up and unseat a sound successor.
