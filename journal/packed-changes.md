# Fewer bytes for each change, and several chunks in flight

Current for the bytes. The chunks in flight are replaced by [relays](relays.md).

At full scale a backfill spent about 195 s fetching. Each row node took in about 17 GB over a link of
130 MB/s, and wrote most of it to scratch files. So bytes are time, and the link was busy for only two thirds of it.

## Bytes

Measured on 880,000 events from the middle of the full history, with 12 partitions and 45 shards.

| for each event | before | packed (d9e17ba) |
| --- | --- | --- |
| a replay's slices | 50.6 B | 40.9 B |
| its headers, which every store node gets | 2.1 B | 1.8 B |
| a live cut's slices | 37.8 B | 34.4 B |
| deriving a replay, on the log node | 45 ns | 77 ns |
| deriving a live cut | 41 ns | 85 ns |

[The format](../docs/formats/wire.md#changes) sums and sorts counters, lets a follow stand for its follower's
counter, and gives times as steps. The log pays for the sorting once, and the bytes are saved on four
trips over the network and three to disk.

I had expected more from summing. A chunk has 75,000 events and its partition 580,000 active users, so few
keys repeat, and a random 63-bit id still takes seven bytes after sorting. By the format's arithmetic, follows
are now 44% of a slice, post bodies 33% and likes 21%.

Summing took away a bound that nobody had written down: a range's bytes no longer limit its counts. So sums are
64 bits wide, and a test adds up five billion likes.

## Compressing bodies, which is not done

One slice's 254 KB of post events, of word-like text:

| | ratio | to compress, CPU-s per GB | to expand |
| --- | --- | --- | --- |
| Deflate, level 1 | 1.67 | 10.1 | 3.0 |
| Deflate, Huffman codes only | 1.42 | 6.2 | 3.2 |
| Zstandard, level 1 | 1.73 | 2.5 | 0.5 |
| Zstandard, level 3 | 1.85 | 4.5 | 0.8 |

Deflate would cost the nodes that acknowledge writes 100 CPU-seconds. Zstandard would take 13% off the fetch,
and is the next thing to try if the links are the limit. It needs a second native library, without which a node could
not replay. These came from a throwaway program, so there is no commit.

## Chunks in flight

A chunk's start was known only when the chunk before it had arrived. So each partition was one chain of
reading, deriving and sending, and the links waited for the first two. The log now names the next two
stops, and relays fetch three chunks at once (6df7f64). A relay drops a chunk once its whole circle has taken it.

That came from a queueing estimate, and was not timed on limited links. It also had a fault: early chunks hid the
log's work from the throttle, and acks took twice as long. Since 1382c12 a throttled relay fetches less far ahead, or not at all.
