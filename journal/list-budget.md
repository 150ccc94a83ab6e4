# One hard limit for the list store

Current, but a full store now [overflows onto its disk](list-overflow.md). It replaces the arrays in the heap and the three thresholds of [list-store](list-store.md), whose chains of blocks stay.

## The problem

The store's size counted garbage as data, and missed some allocations. So it refused writes while it had room, and ran out of memory while it refused them.

| what happened in 0.3.0 | cause |
| --- | --- |
| all writes were refused in mid-move, at full scale and in `stars` | `deploy` promised 2,451M entries where about 2,200M fitted. A verification pinned every copy until control's verdict |
| deleting a quarter of the posts ended list nodes | a delete adds a removal to each feed, and nothing joined those. Joins and the compactor passed the guard |
| a fast writer was told that the store was full, and it rested at 0.28 | feeds that grow together are joined together, and their old blocks counted |
| 256 nearly empty shards took 2 GB | each took a slab of 8 MiB |

## The design

A node has one pool of equal pages of up to 64 KiB, outside the heap. Blocks, index buckets, unfinished runs and the queue of retired blocks all lie in it.
No block is longer than a sixteenth of a page, so any free page serves any taker, and a packed page wastes at most that. Long rows are chains of such pieces,
and are joined piece by piece. The heap keeps only the indexes' directories and two numbers for each page.

| option | result |
| --- | --- |
| count more allocations in the heap | not built. The collector's own need is unknown, so the limit stays a guess |
| one range of addresses, with free stretches given back to the system | not built. Memory that was given back costs 1.5 to 4.5 s a GB to touch again on a virtual machine |
| an append that can be resumed or undone | not built. A run takes its pages while it is built, when stopping costs nothing, and joins are optional. An append that still finds no page loses the copy, which is rebuilt |
| a pin that ends with its digest, always | a mismatch could then name no rows. It ends once the digested copy has 1/256 of its size in garbage |

**Live bytes** are the taken blocks and the gaps that no compaction would win, less the retired blocks and 26 bytes for each removal. Only they refuse writes.

**The room for a parted data center** is half of what was left. The list node keeps the size at which they parted, on its disk. In a leader's memory it was lost with that leader.

## Live cost

`bench node --only list --against` 0.3.0, with 0.3.0's placement so that both load the same shards. Each line is one run on a busy machine, and adds to the one above.

| change | cores for a 24th of the data | 0.3.0's | ratio |
| --- | --- | --- | --- |
| best fit with boundary tags, and checked accesses | 0.342 | 0.195 | 1.75 |
| a step's first blocks side by side, and 32 lanes of retired blocks; under a profiler | 0.302 | | |
| short blocks recycled whole | 0.246 | 0.171 | 1.44 |
| fields read by address, touches in tight loops, no sweep after a catch-up | 0.190 | 0.161 | 1.18 |
| drafts cut from long blocks, and one look-up for a key | 0.165 | 0.149 | 1.11 |
| a new block's head is written without a read, and recycled blocks are kept between steps | 0.214 | 0.206 | 1.04 |
| no proactive collections of the small heap; three runs | 0.188, 0.176, 0.175 | 0.194, 0.195, 0.191 | **0.97, 0.90, 0.92** |

About 0.04 of the last ratios is a thread of 0.3.0 that watched the processors, and has gone for other reasons. A page cost 0.81 to 1.3 times as much in these runs.

I first blamed the compactor, and making it less eager changed little. The cost was cache misses that came one at a time: in lists that lie in cold gaps, and in
touches whose checks left the processor no room to overlap them.

A shard is 3 to 5% larger than before, since a block's head has 7 or 5 more bytes and small gaps count. A machine of 16 GiB has 12,372 MiB of room, where it had 11,366. With 0.3.0's `heap_mb` it has 11,502,
and so holds about 2% less data than before.

## What failed

- **A compactor that may take the last pages** starved the builds that it was making room for. It now leaves them an eighth of the reserve, unless it could not go on otherwise.
- **Waiting for garbage without end.** What a copy replaces between two cuts is freed only once it reaches the second. After 3 s it gives up its old versions.
- **Not counting an unfinished run** let a copy that had been given up be rebuilt past the room, and a rollback landed on it.
- **Forgetting a parted side's growth in a rebuild.** The rebuilt copies were smaller, so the side took half as much again, and the other side overfilled when the link came back.
- **Refusing deletes at a third of the reserve.** A fast import overshot that, and nothing could then make room.
- **Deletes in a full store** were bound by the reserve: each makes about 200 bytes of garbage in every follower's feed, which was kept for a second. 32,250 deletes with 100 followers each
  took 122 s at a load of 20. Sweeping only when that wins a twentieth made it 77 s at a load of 110. Keeping old versions for 100 ms while pages are short made it 15 s at 76, but such large steps
  wrote references. With removals no reason for those, it took 41 s at a load of 145.

## Limits

Deletes in a full store can still outrun the compactor. The node then stops to compact, and can trail by seconds, so that writers get 429 and readers 503.
The heap is small, so the collector takes about 20 s to rebuild a full-scale content shard in 0.6 GB of heap, where it took 2.
