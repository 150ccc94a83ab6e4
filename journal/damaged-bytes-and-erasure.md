# Damaged bytes that no log needs are zeroed

Current.

## The problem

A pass finds texts by reading records. Where a record fails its checksum, it cannot tell whose text the bytes are. A replica repairs its own files from a peer, but nobody repairs a drained node's objects, or a log that a refill has set aside.
A damaged object kept all its texts, even in sound records, and a set-aside log kept the damaged part. The purge named the file, and waited for an operator to delete it. A routine pass only logged a warning.

## The options

| option | result |
| --- | --- |
| Delete the file | The archive's key has no right to delete. And a later refill reads set-aside logs again, so their sound records may be the last copy of some events |
| Repair it from a peer | It may be of another history, which no peer has |
| Erase the sound records, and zero the rest | Chosen. It destroys only bytes that nothing can read |

Three rules keep that from destroying more.

- **A misreading must not count as damage.** A second reading has to find the same sound records. The first prototype read the same ranges twice, so a cache with a wrong answer would have agreed with itself. The second reading now asks for other ranges. If the two differ, the pass says so and tries again.
- **Nothing is zeroed while a refill has yet to carry an old log over,** since an operator may still mend it. The pass waits before the archive too, which has that log's first segments.
- **A sound header of a damaged record stays.** It holds no text, and tells a later refill that an entry is lost.

A file of cut-off events has one checksum, so a damaged one is deleted, once it no longer waits to be sent. A read error is never taken for damage, and the purge names it as before.

The tests are in `ErasureDeadlinesTest`, `OldLogsTest` and `FillerTest`. One of them caught a read of zero bytes after each whole object, which would have been an invalid range on S3.

## A file that hangs

A call on a hung file never fails, so the purge showed it as work for ever, and `purge --wait` never gave up. A deadline for each step would be wrong, since a step may wait behind other replicas' steps, and a merge of a large shard takes long.
So a node names the obstacle only when none of its passes or merges has got any further for two minutes (`Standstill`). A row node counts the steps of compactions, since live flushes write bytes beside a merge that hangs.
One upload of over two minutes on a very narrow link is named too. That only ends the waiting, and the purge goes on. `StuckPurgeTest` has a merge that stands still. No test hangs a single file of a log.

## Counting texts

`erasures/{user}` promised texts, and counted posts. It now counts each edit, and each post that has a text or a URL. The post directory has no flag for that, but it has a post's hash and all its other fields, so it compares the hash with that of the same post without a text.
An edit's record now has its hash, so one that both data centers have saved counts once. An edit with an empty text still counts.
