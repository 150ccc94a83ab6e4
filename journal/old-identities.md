# Old identities are filed by time

Current.

## The problem

Every event asks whether its identity is known, so the index kept a filter for every identity ever saved. That is
2.4 bytes an event, and at 300,000 events a second it filled a log node in about seven hours. Moving the filters off the heap only
turns that into a disk read for each event.

## Options

1. **Forget old identities.** A late retry would count twice. Not acceptable, so not built.
2. **One store with a second table by time.** Retiring is then a plain scan, but every event is sorted and merged twice, from the first day on. Sorting and merging
   were a third of ingest in the [earlier profile](identities-at-the-leader.md). Not built.
3. **Generations.** A store takes a fixed number of events and is sealed. Once enough later events have come, it is sorted by time into one file, and deleted.
   A cluster pays nothing before its first billion. Chosen.

An exact repeat has its original's time, so one lookup by time finds it, and a fresh event is later than every file. Three things spoil that, and each is a test.

- One very old event would make a file cover all the time since. So a file keeps its 15 widest gaps.
- One event that is dated ahead would make every fresh event look into a large file, perhaps in the archive. So those events get a small file of their own.
- An export can now hold one identity many times. A restore takes any content, except a third post or a third content with one time, which no two data centers can have made.

## What cannot be flat

Ids are random, so knowing every post's identity for ever needs either memory or a disk read for each new post. Posts are a twentieth of the events. Their
identities go to a store that lasts, which only posts ask, away from the leader's loop. If every event asked it, all traffic would read the disk once its
filters outgrew the cache. The price is that a like may take the identity of a post that is over a billion events old, which no answer depends on.

A partition counts its own events, and not the data center's, since that needs no message and gives the same generations in a rebuild. If a few actors send most events,
their partition's window is shorter than the billion.

## Measured

One replica's index and judge, with real files and threads, a 512 MiB heap and no Raft. It took 60 million events with random ids, one in twenty a post, in
appends of 1,000. The filters were still on the heap, which makes their size easy to see. The machine was shared and busy, so the times are rough: one run each.

| index | heap after 6M, 30M and 60M events | CPU for each event, over the run | disk after 60M |
| --- | --- | --- | --- |
| release 0.1.0 | 65, 105, 187 MB | 2.3 µs | 1,300 MB |
| one generation, as before the first billion | 37, 109, 214 MB | 2.2 µs | 1,612 MB |
| a window of 4M events, in generations of 2M | 48, 60, 77 MB; from 60 to 77 after 12M | 2.6 µs | 1,344 MB |

The time in each cell makes a recent identity 28 bytes, against 22. The lookup of old posts took 0.06 µs of each event's time, with their filters in memory.
