# A watcher is a series of ordinary reads

Watchers were built beside sessions and beside a viewer's own writes, and so kept the promises of neither. Independent tests by models found seven faults in them. This page has the choices of the fix.
The options were weighed by reading and arithmetic. Only the chosen ones were built, and their cost at 10,000 watchers has not been measured.

## A viewer's own writes

| option | why not, or why |
| --- | --- |
| Wait until the cut holds all writes from before the last event, as 0.12.0 did | An event still lacks a later write, and a viewer who wrote nothing waits for everybody's. Events came up to 1.9 s late |
| One ordinary read for each watcher | Right, but 25,000 watchers on a core would make 62,500 reads a second |
| Fetch all viewers' writes in one call, and lay each over the shared values | It needs a second copy of the rules for an overlay that is too long, in doubt, or holds a takedown |
| Ask only when the shared read shows a change | Quiet watchers would cost the log nothing, but a viewer's own like would show only with its cut |
| **Ask only who has written, and give those an ordinary read** | Chosen. Few viewers have a write outside the cut at any moment |

The answer may name too many, which keeps it simple. A write in doubt counts, so the call never waits. If the log gives no answer, all count, so the call needs no cluster version, and the reads that follow give the right answer or 503.

## The session in the clients

Only a gateway can merge two tokens, but a header may join up to 16 with dots. So an event's id takes the place of that watch's last id among the token's parts, and any call's answer takes the place of the parts that it sent.
Past four parts, a plain read merges them. Without that limit, a session with 16 watchers would have been refused as damaged.

The first plan opened a watch within the session's turn, as a read is. But a watch opens again by itself, and would then have held up the session's writes for a minute in an outage of reads. So it only takes its token in turn.

A gateway checks a watcher's events only against the token with which its answer was opened. Dropping an event after a later call of the session could lose the last change, so the client opens the answer again, which is a fresh read.
The first rule did that only for an event that had arrived before the call ended, and [was broken](bugs/watcher-gives-less-than-its-session-has-read.md) within the hour.
The client waits for an event before it opens again. Otherwise an app that makes a call for each event would get the same counters for ever.
