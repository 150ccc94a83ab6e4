# Pages that miss the hot set

Current. **Nothing here has run on separate machines, or at `box`.**

## The problem

After [a power cut at full scale](power-cut.md#at-full-scale), the page p99 stayed near 60 ms for the 140 s that the run had left. In that phase a page that gathered had a median of 30 ms, and before it 9 to 13.
Since feeds [lost their tags](feeds-without-tags.md), such a page made 16 gathers where it had made 8, and the test of that number had turned the sets off.

My first guess was that a page called a node once for each shard, or chose its holders badly. **It does neither.** Shards with the same holders share a call, and in `deploy`'s plan for the full scale no store node has two content shards. So eight is the least cover.
The 16 are two rounds of eight. The first fetches the posts, and only those name their restaurants. A set that fills from misses needs long for those, since a page has about 45, and most of the two million are rare.

## Options

| option | verdict |
| --- | --- |
| **A set that starts empty loads all restaurants first** | Chosen. They are a hundredth of its bytes. The first gather is then also smaller than it was with tags |
| **A node adds the restaurants that its posts name** | Chosen for a gather that is one call. It also works for a set that is too small, or is being replayed into. With eight nodes each has only an eighth of them, so it would save no round |
| The tags come back | Not built. They are 6 GB of each copy, for some minutes after an outage |
| Gather every possible tag, which needs no new call | Not built. That is 1.8M lookups at full scale, but 16.7M in a cluster that is not split, however small |
| The stores send the restaurants' values as they scan | Not built. That would be a second way into the set, with its own fence and era |
| Fewer content shards, or two on a node | Not built. It unbalances the move, which waits for the fullest row node |

A store only lists ids, from any cut, 16,384 at a time and off its network threads. The set gathers them 512 at a time like any other keys, so a wrong or old list can cost only time.
A place in a list means something only to the node that gave it, so a change of nodes begins that shard again, and skips what the set has. The set waits for stores that start later than it does.

## Measured

A throwaway rig had one data center on four shared cores, with TLS, 2 ms of injected latency, three log nodes and one gateway. It held 1M posts in about 300,000 restaurants, and 12,000 readers who followed 30 authors each.
Only the gateway was restarted between runs, old and new in turn, and it had no way to fill its set but by misses. Pages came at random moments from when it was ready, so its code was still being compiled. The rig checked only that none failed.
Each cell has one figure for each run. Store calls include the one for the row. **Trust the counts more than the times.**

The load of restaurants by itself, with eight list nodes for content and 150 pages a second. It had ended before the gateway was ready.

| | before | after |
| --- | --- | --- |
| store calls for a page, in the first 5 s | 16.9, 17.0 | 9.3, 8.9 |
| page p50 then, ms | 50, 49 | 24, 16 |
| page p99 then | 322, 191 | 109, 44 |
| p50 from 10 to 15 s | 20, 17 | 12, 10 |
| p99 then | 62, 37 | 32, 25 |
| the stores' CPU for a page then, with their idle work, ms | 9.0, 8.7 | 7.7, 6.6 |

The named restaurants by themselves, with three row nodes that each hold everything, a set of 1 MiB and 300 pages a second. A test ran on the same cores.

| from 15 to 20 s | before | after |
| --- | --- | --- |
| store calls for a page | 3.1, 3.1, 3.1 | 2.1, 2.1, 2.1 |
| page p50, ms | 15.9, 14.6, 10.7 | 9.1, 8.8, 6.6 |
| page p99 | 43, 49, 32 | 24, 28, 16 |
| the stores' CPU for a page, ms | 2.0, 1.8, 1.8 | 1.5, 1.6, 1.2 |

**At first the load seemed to make the first seconds after a power cut worse,** when all nodes started at once on those full cores. The runs differ widely, though. So after a gather of over 10 ms, a shard's load now rests for eight times the excess. The tables above are from before that change.

| all nodes start, with a set of 1 GiB | before | the load, without rests | with rests |
| --- | --- | --- | --- |
| page p50 in the first 5 s, ms | 614, 723, 1,121 | 1,308, 1,272 | 39, 86 |
| p99 from 10 to 15 s | 72, 58, 145 | 66, 39 | 22, 23 |

The test was still running in some of the runs of the first two columns, but not in the third run of the first, nor in the last column. With rests, the restaurants were in 4 and 6 s after the gateway was ready.

A page that the set answers makes no call, and runs no new code but one comparison. I did not time it. Holders are chosen as before, so the stores' balance is the same. Gateways begin their lists at different copies.

`bench` at a fraction of 0.004 overloaded four cores with its 18 nodes, and gave no figure. `bench node` sends its own gathers with tags, so it cannot show either change.

## Gateways for writes took the pages

A gateway that copies a set counts as 25% late, so that it stands aside. After an outage, eight of nine copy at once. By [the weights' rule](../docs/internals/gateways.md#a-gateways-weights), the three gateways for writes were then clearly better off, and asked for half of all reads, although they have no set at all.
They now count as just as late for reads, while any set is filling. `StandingTest.gatewaysForWritesTakeNoReadsFromThoseThatCopyAHotSet` shows it. I found this by reading. The full-scale run ended before its copies can have begun.

## What stands in the way

**The posts still take minutes.** By [the set's own figures](hot-set.md#figures), one gateway needs about 175 s of its thread to replay the full history, at a pace that the log chooses. Its one thread then needs 31 s for each of eight copies. That is seven minutes at best, and new posts alone would take fifteen.
Until then a page waits for the slowest of eight nodes, as all did in 0.6.1, whose p99 on busy hosts was 35 to 45 ms. So I expect the full scale to miss the 30 ms in those minutes still.

- The stores could list the newest posts as they list restaurants. Nine gateways would then gather 10M to 30M posts each, so a fill in one minute is up to four times the keys of all pages, on the threads that serve those. It needs a pace, and a trial at full scale.
- The filling competes little for calls. Without a complete filter, a gateway gathers each new post: by arithmetic 7% more calls than its pages make, and a third more keys. The replay runs on the log's background threads. I measured neither.
- The one gateway that replays has no readable set, so its pages still make two rounds where content is split. It stands aside, which only a balancer that ignores the weights does not honour.
- A short profile of the loop for reads, at 500 pages a second with a fifth of them gathering, showed nothing to cut.

## Checks

`ColdPageTest` runs `deploy`'s plan for the 142 machines of the full-scale runs in the simulation, restarts all gateways, and requires eight gathers on each store. The code before made 15. It also requires one gather from a node with all content, and a load that outlasts stores that are down.
