# A watcher's events lacked its viewer's new writes

Fixed in release 0.12.0, but for one event. Release 0.11.0 has it.

## How it was found

Seed 3000001 of `ZonesTest` broke "own writes" after unrelated changes had altered its run. A client watched counters with a viewer, who then liked a post. Control had slow syncs, so the visible cut trailed. An event that came 650 ms after the like's acknowledgement still lacked it.

## The cause

Only a watcher's first event is an ordinary read with the viewer's overlay. The later ones come from a read that many watchers share, which has no viewer. The gateway waited for the cut to hold the writes that the first event had shown, but knew nothing of later ones.

## The options

| option | verdict |
| --- | --- |
| Call the checker wrong, since the request began before the write | It can be argued, but users would still see their like missing from several events |
| A read of its own for each watcher with a viewer | It would be exact. But both clients always name the viewer, and 10,000 watchers would make 25,000 reads a second, each with two calls to the log |
| **Wait until the cut holds all that was saved before the previous event** | Chosen. The gateway already samples the log every 300 ms for freshness, so it costs no message, and a watcher is due only every 400 ms anyway |

The checker and the seed are unchanged. `WatcherScenariosTest` has a viewer who likes all along under trailing cuts. Without the fix an event showed 3 likes where 8 were due.

## What remains

A write that is saved between two events can be missing from the second. That is like a read that began before the write, but the viewer may have seen the write in another read meanwhile. [Release 0.13.0 ended it](watchers-event-lacks-own-write.md) in another way.
