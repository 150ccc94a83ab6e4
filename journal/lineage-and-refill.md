# Whose data is this, and how a lost data center comes back

Tried from outside, 0.1.0 answered from data that it had no reason to trust. An east whose folders were put back served
old counts and a deleted post. A wiped west that was started with `--new-cluster` acknowledged writes that never left it.
A row node served another cluster's `rows`. The only identity was one `label` file for each node, and it held the id from
the cluster file, which a cluster made again from that file shares.

## Identity

| option | catches | misses | used for |
| --- | --- | --- | --- |
| the cluster file's id in each folder | another cluster | the same file used twice, and the time before a refill | ballots, so that the refusal names the owner |
| a random **lineage** for each data center's history | those too | 0.1.0's data, and segments without their ballot | ballots, checkpoints, row shards |
| comparing content | any log that differs, with no format change | logs with no common entries, and the other side's identical index | Raft's survey, the identity index |

No one of them is enough. I expected content alone to settle the identity index, since its position has both streams'
checksums. A test then gave the east the west's index. Both logs had the same entries at the same indexes, so it passed,
with every home event recorded as mirrored. The index now also has an empty file that names its side.

A foreign log is never wiped by the node. Two replicas with the same foreign folder would outvote the real one, so the
minority only stays out, and control's lineage keeps the majority from answering. Derived data is rebuilt.

One seed in 700 then found a way round all of this. A replica that was rightly kept out of Raft still told control how long its log
was, and control made a cut of events that did not exist. My scripted test had missed it, since its foreign log was the shorter one.
A replica now reports nothing until it is proven.

## Who stops

The other data center is the only witness that outlives all of a side's disks, but a witness can be the impostor. In
0.1.0 a foreign partition's mirror sent a wrong checksum, and the healthy side stopped taking writes. So a side now
mirrors only once the other has recognized it since its start. Between strangers, the side that has been recognized
since its own start goes on. If neither has, both stop.

A deposed leader always looks short, and a false halt is a whole outage. A halt is therefore a record in control's log,
which a deposed leader cannot commit. A log leader first asks a second replica, since any two hold all that is committed.

A restarted data center waits up to 3 s for the other one. Waiting for ever would close the last gap, in which a side
that went back in time starts during a partition. But it would make every restart during a partition an outage, and
both sides must serve then. A **new** cluster does wait for ever: it has nothing to serve yet.

## Refill

| option | for | against |
| --- | --- | --- |
| export, and import into the empty side | no new code in the log | events get new homes and offsets, so the survivor's mirror and cuts would have to be rewritten |
| copy the survivor's segments | the fastest | verdicts, twins and indexes are from the other side's view |
| copy the home stream back, then mirror as usual | offsets stay, so the survivor changes nothing | the log is written once more, and the stores replay it |

I built only the last. The home stream goes first, so each of its events is the first of its content and needs no
lookup. The survivor's leader commits an empty entry before it names the stream's end. Without that, events from the
lost side that it had pulled but not yet appended could land after the copy.

The lost offsets are used again, so an old session's positions would soon be met by other events, and its app would
never learn of the loss. Sessions therefore count refills. A session from another cluster needs no tag: once a cut
holds all that the logs had saved when the request came, positions beyond it cannot be this cluster's. Until the first
refill the header keeps version 1, which a 0.1.0 data center can read. The price is that a gateway which a further
fault keeps from hearing of a refill can cause one needless 409.

My first refill on real processes never ended. After a start, a leader appended nothing until control had confirmed
its log, and control makes no cuts until the refill is done. Only home writes wait for that now.

A refill of a million events took 17 s from the command to ready, on eight processes with TLS on one very busy machine, in one
run. The survivor answered all 105 reads that were made meanwhile. I did not measure one at scale. Each partition copies one answer
of up to 6 MiB a round trip.
