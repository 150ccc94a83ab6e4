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

## Measured

[The costs of other calls](../docs/call-costs.md#streams-blocks-comments-and-takedowns) has single calls. `bench --listeners N` adds watchers and a reader of the stream to the measured run, and [failed to report its one size so far](runs/box-runs-of-0.12.0.md#ten-thousand-watchers).
At commit 3336e072, 3,000 watchers at the small scale all ended equal to a fresh read, with a worst page p99 of 32 ms on four shared cores and no run without them to compare.

## Wrong guesses

- The first version, commit 3336e072, read the log without the export's step that hides deleted texts. That was seen while wiring it up, before any test did.
- A generated client lists every documented type in `Accept`, and would have waited for ever. So a request that also accepts JSON gets one plain answer.
- That version stamped a position with the era in which its answer was written. If disks were put back between the cut and the answer, the position would have vouched for events of the earlier history. A call now starts over if the history has changed meanwhile, and watchers are closed. I found this by reading, and no test reaches that moment.
- Its watchers could not see `likers`, so after a double tap a screen showed 4 likes beside a page with 3. Watchers with `include=likes` now share reads of their own.
- The shipped nginx file gave every read 5 seconds, so it cut off quiet watchers and left their gateways out. A test from outside found it, and both calls now have a location of their own. A heartbeat every 3 seconds would have spared the watchers that, at 3,300 writes a second for 10,000 of them, but not the stream's wait.

## How they are checked

Every random run of the simulation, and `chaos`, has a reader of the stream and a watcher. The checker takes each server-sent event for an ordinary read of one session, so all rules for readers apply to it.
That found a mistake in the checker: it kept a session's highest counters under the read's viewer, and this session changes viewers.
