# The read path

Current, but most pages now take their second round trip from the [hot set](hot-set.md).

## The problem

A page must hold its viewer's own writes, never go backward on any gateway, and come from one
snapshot, all within 30 ms at p99. A round trip between small machines takes about 1.5 ms, and the
row store adds 2 ms to each. Done in the obvious order, a page takes five in a row: the visible cut,
its write-back, the viewer's writes, the feed's row and the gather. Each has a tail of its own.

The choices below were made by counting round trips and messages. Only the figures under
"Measured" were measured; the options that lost were not built.

## Two round trips

Only the gather truly depends on something else. The other steps guess, and check later:

- The row is read at the last cut that the node knew. The store says through which cut it holds, so
  it is read again only if this feed changed in the last few tens of milliseconds.
- Own writes are asked for from that cut's position, and trimmed when the real cut arrives.
- The write-back runs beside the gather. Only the answer waits for it.

A cached cut with a lease would save the messages to control, but would make "never backward" depend
on clocks. Instead, reads share a fetch that began after they arrived. With one fetch in flight, a
read could wait a whole extra round trip for its turn, so each loop allows three.

## Overlay or wait

One read in twenty follows its viewer's write. If all of those waited for a cut, they would be the
p99. Likes, posts and edits are therefore laid over the gathered values, by the same `Counters` and
`PostState` code that the stores use. A follow would need the followee's posts, and a delete would
need the row refilled; they are 2.4% of events, so those reads wait. A follow waits only on the home
feed, and a delete not on counter reads, where both are mere additions.

The hard case is a new post whose identity the cut already knows, through a delete that came first
or a rival from the other data center. The gather always includes the viewer's new posts, shown or
not, and finding either makes the read wait. The test compares every overlaid answer with the same
read after the next cut, byte for byte.

A session would bring the wait back, since its last write is never in the cut yet. So it keeps its
latest writer apart, and a read by that viewer leaves those writes to the overlay.

## Slow replicas

A call is repeated to another replica after 1.25 times the running p95, but at least 2 ms. Hedges
are limited to one for ten calls, so that they cannot double an overload. A replica that stays
silent past a hedge is passed over until it answers again, and gets a spare copy of a real call
every 100 ms to give it the chance. In the simulation, freezing a row node or a log and control node
delays at most 4 of the next 500 pages, each by under 10 ms.

For writes, a timeout cannot tell a frozen leader from one that is holding appends back. After
150 ms of silence the gateway sends empty appends to the other replicas, and moves only when one of
them answers as leader.

## Measured

`JsonBenchmark`, in the gateway's tests, on one thread of an AMD EPYC that was busy with other work.
Ranges are over four rounds after one of warm-up.

| step | time |
| --- | --- |
| parsing and checking one event (95% likes, 63-bit ids as strings) | 0.50-0.63 µs |
| laying out the keys of a 50-entry page and writing its 24 KB of JSON | 17-21 µs |

The parser decodes the body to chars first, because the JDK's decoder is strict about UTF-8 and
Jackson's is not. That extra pass is inside the figure, which is well under the target of 2 µs.

## A follower's doubt

A read right after its viewer's write is 5% of pages, and so holds the p99. A follower has the write but hears of its
commit up to 2 ms later, and used to wait for that. Now it answers at once and names the entry that it doubts. The
other replica asked is the usual leader, whose answer nearly always covers that entry. If not, both are asked again and wait.

On the row store, pages that gathered twice fell from 6 to 18 a second on each eastern gateway to 1 to 10. On the list
store, page p99 did not improve: it was 11.8 ms before, with less packet holding on most gateways, and 13.0 after. So the gain in latency is not shown.

## Hedges that kept an overload going

A call that was 100 ms late always got a hedge, beyond the ration. Replicas that were all slow thus got three times
their load. Now only a call whose replica has fallen silent does. A test holds three replicas at 300 ms, and
counts fewer than 1.2 calls for each read.
