# Fewer bytes in a row copy

Current, since release 0.11.0, but for the tags and the chunks' length: [feeds without tags](feeds-without-tags.md) goes on from here. **A copy of the benchmark's data is 14% smaller, which misses the aim of a quarter.** With the ids and texts of a usual app it is 29 to 40% smaller.

## The problem

At `box` the disk takes about 8 GB quickly and then a third as fast, and a move wrote 20 GB for its six copies. The goal for one copy at full scale is 40 GB, where it took 64 after the same traffic.

## Where the bytes went

This is one of `box`'s 16 shards after a replay of the history and of 150 s of traffic, counted by a throwaway program. The bound is each field's entropy for a reader that has only the row.
It is arithmetic, apart from the tags' 13 bits and the time steps, which were measured.

| table | field | 0.10.0, MB | bound | now |
| --- | --- | --- | --- | --- |
| home feeds: 6.50M entries of 18.2 B | the post's id | 52.0 | 51.2 | |
| | the step in time | 26.5 | 22.5 | |
| | the restaurant's tag | 19.5 | 10.6 | |
| | the author's number, and each chunk's authors | 16.8 | 11.6 | |
| | chunks' heads, keys, filters and indexes | 3.2 | 1.3 | |
| | **all** | **118.0** | **97** | **112.5** |
| follows: 1.24M of 27.5 B | the two users | 15.1 | 12.5 | |
| | the time, and the event's id | 17.4 | 15.3 | |
| | filters and indexes | 1.6 | 1.0 | |
| | **all** | **34.1** | **29** | **29.6** |
| posts: 146,000 of 240 B | texts and URLs | 25.3 | about 6 | |
| | the events' other fields, of which 16 B repeat the key | 6.1 | 1.9 | |
| | keys, filters and indexes | 3.6 | 1.8 | |
| | **all** | **35.0** | **10** | **18.1** |
| users' and restaurants' feeds, and counters | | 12.1 | 9.5 | 11.3 |
| **the shard** | | **199.2** | **145** | **171.5** |

**So a quarter is about all that a perfect coder would save, and 40 GB is out of its reach.** The benchmark's ids are random 63-bit numbers, and they alone are 45% of what is left.

## What was built

A table may have a `Packing`, which the engine applies as cells go into a file. [The format](../docs/formats/packing.md) has the details. Runs in memory, the list store and the cache are as before, so a live step does nothing new, and digests are equal by construction.

| table | how | why so |
| --- | --- | --- |
| feeds | each chunk by itself, as lists of bit fields that readers take as they are | a page needs 50 of a chunk's 255 entries, and should not unpack the rest. A merge copies a row that only one file has |
| follows | whole blocks | half of the gain is in the keys. Fan-out reads the cache's outlines, and seldom a block |
| posts | whole blocks of about five posts, with texts coded by symbols that each file learns | pages read the hot set and the cache first |

Ids are guessed from their times, by a slope that each chunk or block fits for itself. That does nothing for random ids, and four of them are enough to see so. It is what real apps gain most from:

| the same shard, with | 0.10.0, MB | now | home feeds | follows | posts |
| --- | --- | --- | --- | --- | --- |
| Snowflake ids | 200.3 | 142.2 | 120.0 to 89.7 | 34.1 to 24.7 | 35.6 to 18.5 |
| ids from a counter, and users of 31 bits | 189.2 | 113.1 | 118.5 to 74.6 | 27.2 to 14.9 | 34.1 to 16.7 |

Both have English texts from Debian's `fortunes`, cut to the benchmark's lengths. The Snowflake ids have 22 random bits, and a clock that is up to 500 ms from the event's time.

A file's symbols and its first URL are user data. They are learned from that file's own posts, so the merge that drops a deleted text drops them too.
`grep` no longer finds a packed text, so every test of erasure would have passed for nothing. They all unpack the files now, as operators can with `feedshift unpack`.

## The code of texts

Times are nanoseconds for each byte of text, on a core whose sibling was busy. The three ratios are for the benchmark's words, and for English and Russian from `fortunes`.

| coder | block | ratio | to code | to decode | to learn |
| --- | --- | --- | --- | --- | --- |
| Zstandard 1 | 512 B | 0.65, 0.66, 0.61 | 9 to 15 | 3 to 5 | |
| Zstandard 1 | 4 KiB | 0.55, 0.55, 0.44 | 4 to 7 | 1.6 to 2.3 | |
| Zstandard 1, with a trained dictionary of 32 KiB | 512 B | 0.51, 0.53, 0.38 | 5 to 8 | 2.2 to 3.0 | 50 to 70 ms |
| Zstandard 3, with one of 100 KiB | 4 KiB | 0.44, 0.46, 0.31 | 6 to 9 | 1.7 to 2.5 | 70 to 125 ms |
| Huffman codes that the byte before chooses (e80842d9) | 900 B | 0.45, 0.50, 0.34 | 1.5 | 1.5 to 2.2 | 2 ms |
| **4,096 symbols of up to six bytes** | 900 B | 0.51, 0.52, 0.40 | 2 to 2.6, in two parts abreast. Four were not timed alone | **0.3** | 10 to 60 ms |

- **The library lost on time.** Texts are coded once, and decoded for the cache, for each digest, and for each page that the cache fails. At equal size Zstandard costs three times as much to code and eight times as much to decode. It also needs a second native library, without which a node could not read its own files.
- **The Huffman codes shipped first, and were the wrong choice.** They are 1.7 MB a shard smaller. But they made a content shard's digest 2.8 times as dear, where the symbols make it 1.4 times.
  I had tried symbols (9508a4b9) and put them aside, since a build costs the same with both. Then a move at `box` turned out to wait for its digests more than for its last bytes.

## What it costs

A throwaway program built, digested and read single shards on one thread, with 0.10.0 running beside it on the same busy machine. Each figure is the mean of two to eight warm rounds, and equal runs differed by a tenth.
The new figures include the savings below.

| CPU | 0.10.0 | now |
| --- | --- | --- |
| building a `box` shard, s | 1.24 | 1.40 |
| its digest, s | 0.19 to 0.21 | 0.24 to 0.26 |
| building a fifth of a full-scale content shard, whose posts and counters are [now cached afterwards](scratch-in-the-cache.md), s | 3.93 | 3.70 |
| its digest, s | 0.40 | 0.55 |
| a first page's row, µs | 4.7 | 5.2 |
| a post that the cache lacks and the page cache has, µs | 2.5 | 3.8 |

**So builds are 13% dearer, and digests a quarter,** which was not the aim. A page's row is a small part of its cost, and in `bench node` first pages took 0.95 to 1.09 times the CPU, and live events 0.86 to 1.15 times.
Its pages after live traffic are timed one release after the other, and took 1.06 to 1.7 times in four runs. The two high ones fell in busy spells, but I have no quiet run that shows it. Those runs had the Huffman codes. No move at `box` has compared plain and packed files alone.

| saving | gain by itself |
| --- | --- |
| a digest decodes a chunk's keys into arrays, and hashes them in a loop without branches | about half of the feeds' part of a digest. With the symbols, a `box` shard's digest went from 1.75 times 0.10.0's to 1.25 |
| a row's writer packs straight from its entries, where the engine had packed the plain chunk again | not measured alone |
| a delivery copies its slots out together; the radix sort goes to and fro between two arrays; posts are touched before they are read | about a twentieth of a build together, by its profile |
| the posts of a batch of deliveries are touched in one tight loop | that wait fell from 12% of a build to 9%. It came after the figures above |

| a `box` shard | its limit, s | now | what sets the limit |
| --- | --- | --- | --- |
| build | about 0.45 | 1.4 | 6.8M entries at 15 ns to fetch, sort and pack; 1.0M deliveries and 1.3M follows at 80 ns for their sorts and cache misses; 60 ms for texts; 100 ms for counters and the write |
| digest | about 0.11 | 0.25 | 50 ms to read 172 MB past the page cache; 6.8M entries at 3 ns; 1.65M cells at 20 ns |

The limits are estimates. No function takes over a tenth of a build. The largest is the wait for a delivery's posts, which lie at random in a table of 58 MB.

## Options that lost

Only the first was built. The other gains are arithmetic.

| option | gain in the shard | why not |
| --- | --- | --- |
| an Exp-Golomb code for the steps, and a short code for a tag that the chunk has had (2c58ed3e) | 1.3 MB | a feed shard's build took 1.2 to 1.3 times 0.10.0's CPU with it, and 1.13 times without. A width for each 16 steps also suits bursts better |
| a table of posts in each file, to which entries point | about 60 MB, which would reach 40 GB | a page would make 50 random reads where it makes one, and so would merges and digests for every row. The gain shrinks as shards are added, since a post is in a shard only about three times. It also comes close to not storing the entries |
| no tags | 20 MB, which would make the quarter | a page that the hot set fails would take a third round trip. If each hot set kept all restaurants, which is 100 MB at full scale, that would be rare. **This is the next thing to try** |
| no tags behind a feed's first 128 entries | 9 MB | the same for each page of 200 entries |
| a file's own numbers for frequent tags, followers and authors | about 15 MB at `box`, and a third as much at full scale | it suits the small benchmark, needs memory for each file, and ends the copying of chunks in merges |
| no id in a follow | 10 MB | it settles two events of one millisecond, and digests hash it |
| chunks of more than 255 entries | 2 MB | only because the benchmark's feeds are just over that length |

## Wrong guesses

- I expected the "older chunks" to compress with a library, since `gzip` had saved 26% on a tiny cluster. There, each post lay in its window many times.
- Packing bit by bit through a writer's fields cost several times what I had reckoned. The cost follows the number of instructions, so lists with tight loops won back only part of it.
- Reading a little ahead in each run of a merge gained nothing, since that read stalls just as the later one would. Touching 32 lines together took the merge from 14% of a feed shard's build to 11%.
