# The stream of events, and watchers of counters

Current.

An app's notifications and search had to poll an export, and a screen had to poll its counters. [The manual](../docs/streams.md) has the two calls that replace that.

## A position is a session

A position must work in both data centers, wait for a side that lacks it, and get 409 once its events are lost. An export's position does none of this: it holds a checksum of one side's log.
A session already does all three, through refills, restarts and old disks. So a position has a session's content, in an envelope of another kind.

The two sides may count different twins of an event that both accepted. Each counts a pair in the first range whose end holds either twin, so a reader that changes sides can see it twice, but cannot miss it.

## The log node filters

A gateway could have used the export's call and filtered its answer. That answer has no offsets, so a page could end only at a chunk of 4 MiB, and N parts would each carry all events over the network. I did not build that.
The log node scans in steps that double from 64 KiB, on its background threads. A page takes the partition with the longest backlog first, so the position needs no turn counter.

Only two calls on a gateway's loop hold events at once. A turn ends before the answer is sent, so a reader that stops reading holds only its connection's memory, which the connections' budget can take back.

## Watchers share ordinary reads

| option | cost for 10,000 watchers of three subjects, by arithmetic | verdict |
| --- | --- | --- |
| each watcher reads by itself every 400 ms | 25,000 reads a second, where `box` has 1,500 | not built |
| stores push changes to subscribers | least work while counters are quiet | not built: it needs subscriptions that survive cutovers and restarts, and its own proof of the readers' rules |
| one ordinary read for 200 subjects | 375 reads a second | built |

A watcher's first answer can show its viewer's own writes ahead of the cut, and a shared read has no viewer. So a watcher is passed over until the cut holds its session.

## Measured

`bench --scale small --listeners 3000` on four shared cores ended with every watcher open and equal to a fresh read, and with each of 12,000 events once in both streams. Its worst page p99 was 32 ms, on a machine that was busy with other work, and there was no run without listeners beside it.
The run at `box` is in [the table of targets](runs/targets-of-0.10.0.md).

## Wrong guesses

- My first version read the log without the export's step that hides deleted texts. I saw that while wiring it up, before any test did.
- A generated client lists every documented type in `Accept`, and would have waited for ever. So a request that also accepts JSON gets one plain answer.
- I added the upgrade's gate to the stream after the simulation had passed, and did not run it again. Most seeds' clusters never record an upgrade, so all their calls for the stream got 501.

The seeds that have the new events, and `chaos`, read the stream, but do not open watchers. Those have scripted scenarios, and the benchmark's check.
