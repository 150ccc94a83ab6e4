# A move without idle cores

Current, and unfinished. With each row node's share as at full scale, a move [took 139 s where 0.8.0's row nodes took 146](runs/relays-derive-beside-0.8.0.md), in one run. The floor is 120 s. Nothing here has run at `box` or at full scale.

## The problem

These are the stages of [the full run of 0.8.0](runs/full-run-of-0.8.0.md), from all 30 row nodes' logs and a few nodes' samples. A row machine has three cores.

| stage | s | CPU-s of a row machine | what left its cores idle |
| --- | --- | --- | --- |
| fetch | 84 to 87 | 187 | [the log's pace](relays-derive.md) |
| merging the posts | 8 to 14 | 18 | one thread merges, and one builds content |
| builds | 35 to 70 | 125 | a second wave of two shards, and a content shard of 34 to 81 s |
| catch-up | 7 to 12 | 15 | about 4 s are waits for the log |
| digests | 17 to 21 | 45 | list nodes, which rested to keep a third of their machine idle |
| trial | 2 to 4 | | it hardly overlapped the digests |

A shard's digests begin once its slowest copy is live, which was up to 43 s after the first node.

**That is 390 CPU-s, so even with no idle core this design needs 130 s on fifteen such machines.** About 100 of them go to the network, most in the kernel and the tunnels between these machines.
A profile of the rest is flat: calls to the disk take 15% of the builders' time, and no function of ours over 8%.

## The changes

The local figures are from `bench node --only row --fraction 0.3 --share 1` on four cores of a busy machine, in turns. They are seconds to fetch, build and catch up. Builds of other code disturbed 0.8.0's first two runs.

| change | its gain by itself |
| --- | --- |
| Scratch files move up to 960 KiB with each call, in place of 100 to 250 | 66, 53, 40 and 41 s became 30, 38 and 36. The builders' CPU time hardly changed, so it saves waits |
| An idle machine builds and digests up to two shards for each core, in even waves, and presorts feeds while the posts are merged | 28, 34 and 33 s. On separate machines the cores were 92% busy while feeds were built. The slowest nodes' digests took 12 s in place of 19 |
| A second thread sorts and merges a content shard's counters | 32 and 33 s, which is no gain where the cores are full anyway. On separate machines the slowest nodes presorted 78% of their content in place of 43 |
| List digests leave a fifth of an own machine idle, in place of a third | A feed shard took 3.5 to 6.9 s. It took 8 to 9.5 on a node of the full run, but 4.7 to 6.5 in an earlier run with as few pages, so this run shows no gain |
| The trial begins by the digests' progress, and that time counts as warm-up | In `TrialTest` a slow third copy holds a cutover for 3 s in place of 7.5. Without it, digests that all end together would leave the trial no overlap |
| A content shard is built on workers, which get three times a background thread's share | Not measured. By arithmetic the slowest node's builds take 45 s in place of 60 |

## Wrong guesses

- **More builders with the same workspaces** doubled the collector's time, and had 65 allocation stalls where 0.8.0 had 9. Each builder now has less, a content shard takes what a feed shard leaves unused, and the spool keeps its buffers. That run had no stall, and less live heap than 0.8.0.
- **I expected two threads to let content end with the feeds.** Two of seven even shares were too few.

## Options that were not built

- **Each shard catches up, is digested and cuts over by itself.** The row machine's cores are the limit, so the order saves none of its work. The log would derive each catch-up again, and a page that needs both stores is slower than with either.
- **Naming the cut once two copies are live** would only hide list digests, which no longer set the time.
- **Keeping a short verification valid through the trial** would save its repeat, but would let a copy through that goes wrong meanwhile.
- **Fetching on to the newest cut before the builds** would save about 3 s, by arithmetic.

## What is left

1. **The slowest row machine sets the time.** It was live 17 to 19 s after the median one. It could take a finished sibling's files for the content shard.
2. Touch the cache's memory before the move. That is about 14 CPU-s of a fetch.
3. Fewer bytes through the row nodes' links, or more row machines.
