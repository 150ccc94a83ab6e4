# Feed entries are ordinals into a post directory on every store node

No longer current. Since 0.3.0, [feed entries stand alone](standalone-entries.md).

## The problem

A page needs each entry's time, id, author and restaurant. The restaurant matters: its counters live on
another shard, and if the entry does not name it, the page takes a third round trip (row, body,
restaurant). That is 32 bytes raw, and ids are random 63-bit numbers, so they do not compress.

The starting design also kept each author's posts on the log nodes, as of any cut, so that a gained
follower could fetch them. That is a second index on every log replica, and a round trip inside
every advance.

## Options (sizes on paper, for 2 billion entries)

| entry | bytes | one copy | notes |
| --- | --- | --- | --- |
| raw | 32 | 64 GB | at the floor |
| delta time, row dictionary of authors, raw id | about 14 | 28 GB | no restaurant, so a third round trip |
| ordinal into a table of posts | 4 | 8 GB, and 2 GB of table on each node | a random read for each entry shown |

Every store node has to see every post's header anyway, to fan it out. Keeping them costs 44 bytes a
post on disk and about 35 in memory, and then the log needs no index of posts at all: a follow is served
from the node's own directory, and post, delete and rival post are settled there.

Only the third was built. The first two lose on bytes written, which is what the move costs.

## What it needed

- **As-of reads.** Shards on one node may stand at different positions (one is started late, or they
  restart from different flushes). So a record carries its stream and offset, and "shown at these
  positions" is a pure function. Twins and rivals are just more records of one identity.
- **Sorting without the table.** The index holds the time in four-second steps, which goes above the ordinal,
  so a feed row is one sort of longs. Only ties look at records.
- **Spans.** Fan-out sorts one record for each (follower, author), not one for each entry: about a
  sixth as many.
- **One range.** A backfill spools its changes to scratch files and then builds shard by shard. Several
  memory-sized ranges would have needed no spool, but leave every row in several runs and rescan the
  follows each time.

## Its indexes

At first each author had an array of their posts. At full scale that was 7M small objects on every store node, which
the collector traced in each cycle. Now a record links to its author's previous one, and the rest is
two hash tables in 1,024 parts that grow by a quarter.

| 46M records, under ZGC | an array for each author | chains |
| --- | --- | --- |
| bytes for each record | about 38 | 26.4 |
| a full collection, CPU-seconds | 2.4 | 0.1 |

A chain costs a cache miss for each post where an array cost one for each author, and at first that made the
newest part of a backfill a quarter slower. Fan-out now [walks 64 chains side by side](cache-misses.md).
Blocks of ordinals in a shared array would avoid the misses, but need compacting, and were not built.
Deletes lie in the chain too, so a new follower's earlier posts rarely need a header, which may be on disk.

## The price

Memory on a row node grows with the number of posts, not with its share of them, and a node holds at most
2^31 - 1 posts and deletes. Ordinals are private to a node, so row files cannot be shipped between replicas.
