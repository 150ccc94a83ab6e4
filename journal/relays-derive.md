# Relays derive for a busy log

Partly outdated. Relays now [always derive](the-log-sends-bytes.md), whatever the log's pace. The gain at full scale is an estimate.

## The problem

In [the full run of 0.8.0](runs/full-run-of-0.8.0.md) the fetch took 87 s, with every log node at the floor of its pace. The samples show what that pace protects.
The fetch took a log machine from about 1.85 to 2.2 of its 3 cores, and the usual second's ack p50 from 21 ms to 34, and its p99 from 45 to 72. A higher floor would only have traded one target for the other.

About 0.32 of those added cores were the threads that derive. And a log node read 44 MB/s of events to send 42 MB/s of changes, so deriving saved no bytes.

## Options

| option | verdict |
| --- | --- |
| raise the floor | Not done, for the reason above |
| derive at `SCHED_IDLE` | Not done. Such a thread holds up the safepoints of a process that acknowledges writes |
| sum counters over long ranges | Not built. Over 300 MB of a partition they only halve, which saves a sixth of a fetch, and the log would do more work for it |
| a relay fetches only the shards that it holds | Not built. By arithmetic a row node's link would carry 13.6 GB in place of 18.6, but the log would send 12% more, and five groups would have to share its cache |
| **the log sends a chunk's events, and its relay derives them** | Chosen |

The log still settles which twin counts, and adds the directory's records of posts that share an id. The relay runs the same `ChangeWriter`, and `ChangesTest` checks that both give the same bytes.
The query and the answer each gain a last field, so an older log node simply derives as before.

Only a relay with its own machine that serves nothing does this, and only if its circle needs all shards. It checks the events' checksums again after deriving, and leaves a chunk that fails to the log.
A relay that computes wrongly can now spoil all row copies alike, as a log node could before. The comparison with the list copy finds either.

## What it gained

[On separate machines](runs/relays-derive-beside-0.8.0.md) a log node's background threads fell from about 0.38 cores to 0.23. I had expected 0.14, so the pace, which counts packing as 0.4 of a scan, underrates it.
**The fetch was 4 s slower,** since those log machines had room and the row machines had none. I had wrongly taken the log for the limit at that size too.

So in a long replay a relay asks for events only while that log node's last answer had a pace under 0.4. At 0.4, three cores derive and send about 70 MB/s, which is more than row nodes took.
At the floor a log node now sends about 70 MB/s in place of 45. The full scale's fetch should then take 60 to 65 s, bound by the row nodes.

## What is left

Packing still parses and copies each event. Whole entries could be copied, since only their few verdicts need a look.
