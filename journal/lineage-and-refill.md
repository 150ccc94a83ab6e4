# Whose data is this, and how a lost data center comes back

Partly outdated: [a refill now begins at its source](refill-begins-at-its-source.md).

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

In 0.2.0 a restarted data center waited 3 s for the other one, so that a restart during a partition was no outage. That was the
wrong trade. A west that was put back during a partition showed a counter of 100 after 300, and a deleted post. It now waits until the
other side, an operator, or a control replica that has kept running vouches for it. The last keeps single and rolling restarts
free. Running log nodes are no witness for control, whose old disks would use cut numbers again. A **new** cluster cannot be vouched for:
it has nothing to serve yet.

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
holds all that the logs had saved when the request came, positions beyond it cannot be this cluster's.
A gateway which a further
fault keeps from hearing of a refill can cause one needless 409.

My first refill on real processes never ended. After a start, a leader appended nothing until control had confirmed
its log, and control makes no cuts until the refill is done. Only home writes wait for that now.

## What only the refilled side holds

In the same trial, the 100 events that the west then took were on sound disks, and the refill dropped them.

| option | for | against |
| --- | --- | --- |
| the command exports the old logs and imports them | little server code | the command must live to the end, and reach every disk; reads go backward meanwhile |
| keep the longer log where it only extends the survivor's | offsets and sessions stay | a log that went back has forked, so a second way is needed anyway |
| each replica sends its old log's tail as a restore | repeats are ignored, so no replica is chosen and a crash only starts it over | the tail is sent three times, and gets new offsets |

I built the last. A replica finds the tail by the entries' stream checksums, looking back in doubling steps. A log begun by 0.1.0 has
none, and is sent whole. It takes entries that were not known to be committed, since the last acknowledged one is always such an entry.
No replica tells anybody how far its log reaches until all three are done. In 0.3.0 each waited only for itself, on the argument that a read asks two replicas and one of any
two held each acknowledged event. That is false in just the case that needs a refill: with two disks wiped, the empty replicas answered for 2 s, and a deleted post was back.
A replica now asks its peers, and one that has heard from both speaks for all, so a later restart needs no more nodes than Raft does.

Another cluster's log must not be carried over. Control does not keep earlier lineages, and a list of them would change two stored
formats. A refill's lineage keeps the upper half of the one before instead.

One random seed then showed a session a counter that fell. I suspected reused offsets, but the tokens were right. The survivor gave the
409 as soon as it heard of the refill, a second before the carried events reached it, and the session went on without them. The 409 now
waits for the same proof as that for a foreign session, a cut that holds all that both logs had saved, and the session goes on from that cut.
This needs no new message, since a replica that is still carrying gives no sample. The 409 stays even if every event came back: they have new
offsets, and nothing maps the old ones to them.

Partitions carry over independently, so the survivor can show different actors' events in a new order.

## What cannot be read

In 0.3.0 one damaged byte in the ballot of the only surviving log disk lost 100 of 200 acknowledged events, and the refill succeeded. Damaged entries were skipped too, and a read error was retried for ever.

| option | for | against |
| --- | --- | --- |
| skip it if another replica's old log was read whole | no operator in the common case | the other disk may be an old copy, and nothing shows that |
| take a log without a ballot if its checksums match today's log at some point | recovers that case unaided | a test cluster that was restored from the same backup matches too |
| serve meanwhile, and carry over later | no outage | reads go backward, and an actor's new events pass its old ones |
| **name it and wait** | never wrong | the refilled side stays down until an operator decides |

Only what may matter is named: stream checksums prove which entries today's log has, whatever the ballot says. The reader is its own class and changes nothing,
because a live log stops at the first bad header and drops what looks like a torn tail.

A damaged last entry was the hard case. It looks like a torn write, and the node cut it off when it started to take the refill's order, before anything could name it. A replica now keeps that tail until it may rejoin its group.

## Cuts of an earlier lineage

A hub that slept through a refill handed out its old cut, and control's register took it for its higher number. I first meant to put the
lineage in `Cut`, but checkpoints store cuts, and 0.2.0 could not have read a peer's during an upgrade. The calls name it instead: a
gateway's and a hub's reads of the visible cut, a store's report and its calls to a relay. A node keeps the first lineage that it
hears of for life. Store reads needed nothing, since they name an epoch, and no two lineages share one.

## Cuts of a side that went back

A sound east once stopped serving when the link returned to a west that had gone back and taken writes. Control ordered the other side's cuts
by their sum of events. If the west had passed the east's positions everywhere, its control saw no loss, and its log linked until a checksum differed.
In that moment the east mirrored a partition that had lost nothing, and admitted a cut with a higher sum but a lower position in another. No store can apply that.

My first two tests passed. A west that is short anywhere never links, and one write makes one cut, so it takes two writes, with the forked partition last.
A cut must now contain the one before. A cut whose events never came also blocked the real ones once the newest disks were back, so control forgets those when a pull fails.

## Cost

A refill of a million events took 17 s from the command to ready, on eight processes with TLS on one very busy machine, in one
run. The survivor answered all 105 reads that were made meanwhile. I did not measure one at scale. Each partition copies one answer
of up to 6 MiB a round trip.
