# Erasing deleted texts

Current. [The archive's key](archive-owner-key.md) and [damaged bytes](damaged-bytes-and-erasure.md) add to it.

## The problem

Up to 0.7.0, a deleted text stayed on six log replicas, in their archives and in every export, for ever. A team that must honour a request
for erasure could not keep its texts in Feedshift. The log is also the one copy that cannot be recomputed, so rewriting it is the riskiest thing that a node does.

## Where a text can lie

| place | what happens to it |
| --- | --- |
| full segments | copied with the texts erased, and renamed |
| the segment that is being appended to | the same. The writing thread adds the tail and renames |
| archived segments | replaced under the same key |
| objects that no catalog names, after an emptied disk, a crash or a refill | the same, since the pass goes by the listing |
| a folder archive's `.new` files, `recalled.new`, `edited.new` | deleted |
| segments recalled for repair | the pass waits, and then starts again |
| a bucket's old versions | listed and reported. The purge is not done |
| `before-refill-*` | edited like segments, once they are carried over |
| `cut-off-*` | awaited while they are sent again; edited if they are `.not-saved` |
| damaged bytes in any of the unused files | reported. The purge is not done |
| row files, and replaced ones that a reader still holds | a full merge, and a wait until the old files have gone |
| scratch files, saved fetches, files on their way from a sibling | a wait until they have gone |
| exports | filtered by the log node, whatever its files hold |
| the import's spool | deleted when it is closed, as before |
| identity index, post directory, control's log | hashes only |
| memory: list store, hot sets, the log's recent entries and caches | not covered. A replay can take a text from there to a scratch file, and the status then says `running` |

## The choices

**In place, with every checksum kept.** A CRC is linear, so four free bytes give an erased event its original's CRC-32C. Then the record, the stream checksum and
all offsets stay right, and each replica erases alone. The alternatives were a key for each post, which costs every read and still needs a store that erases, and a
compacted log, which needs agreement between six replicas. Neither was built. Putting the mark in the rating's byte, and using the fields' own length bytes, lowered
the shortest erasable text from 12 bytes to 9. Below that, 8 bytes of hash and 4 of CRC do not fit. A shorter hash would turn a resend into a conflict after an
index is rebuilt, and would count a mirrored twin twice. Scrambling such texts would only fool a search, so they stay, and the docs say so.

**Copy and rename, not patches in the file.** A torn patch would damage a committed record, and all three replicas lose power together. A journal of patches would
fix that with less I/O where few texts die, but readers would meet half-written records. At 1,200 deletes a second most pages of a recent segment change anyway.

**The newest segment is not closed early.** That was the first idea. But an empty last segment looks like a lost file to a refill, and segments would no longer end alike on all replicas.

**Archive objects keep their keys.** With new keys and deletes, disks that are put back would name objects that are gone, on every replica at once. Overwriting has its own danger:
a store that garbles uploads would destroy all three copies. So the edited file stays on the local disk until it has been read back, also across restarts.

**A pass reads everything.** A table of dead offsets would spare the reading, but the post directory would have to record 1,800 edits a second, and a repair could
bring back a text that the table calls erased. With passes, live traffic pays one test of a bit for each post, and one comparison for each append. Deleted posts come from the
directory's table of siblings, in order, and each edit costs one look-up. The log deletes the note of progress before it writes any old entry from a peer.

**Gateways raise the horizon.** A replay to a cut before a delete would get an erased post, and its digest would differ. So the horizon waits for the cuts that
are being verified or exported. The log replicas keep the orders, so control's records did not change. The first horizon waits until every node has answered a call that 0.7.0 lacks.

**The row store's proof is in its manifest,** as the position of its oldest file. A marker beside the shard could outlive the files that it spoke of.

## What went wrong

- Seed -4009: a first upload was garbled, the segment was erased, and the retry had another content hash and so another key. The garbled object stayed, and blocked the purge.
  An emptied node would likewise have doubled its archive. Segments' keys now come from their record headers, which erasure keeps.
- The first purge on real processes never ended, after 79 simulated ones had. The simulation always had traffic. An idle row copy keeps its last versions and their pooled
  snapshots, and so the files that the merge had replaced. The status was right to say `running`. Each order now makes idle copies let go.
- SeaweedFS 4.18 lists an object from before versioning as the latest version, beside the one that replaced it. The check for old versions missed it, and now looks for a key that is listed twice. It also lists such a key again when asked for those after it, so a pass went round for ever.
- `Rejoin` compared entries by their bytes, and would have cut off an erased entry to take a peer's whole one. It now compares lengths and checksums.
- A reader of the code noticed that the archive does not go back with the disks. If both sides return to a time before a delete, a feed names a post that is erased and not deleted,
  and its pages would have got 503 for ever. They now leave that entry out.

## What was shown

- Real processes: a cluster of 0.7.0 with SeaweedFS in the east and a folder in the west took 7,600 events, 1,600 of them deletes. With one log node left on 0.7.0, a purge named that node, and no archive object
  changed. After its upgrade, the objects with a deleted text fell from 96 to 0 on each side. A new export had 2,000 erased lines and no deleted text, and a new cluster that imported it gave the same 200 answers.
- `LogArchiveIT` searches every data folder, both archives' first segments and a new export after a purge.
- 120 simulated runs purged among random faults, and searched every byte whenever the status said `done`. One failed, as told above, and none found a text.

## What a pass costs

One partition held 500,000 events in one segment of 25.6 MB: 5% posts, 0.6% edits and 0.4% deletes, as in the benchmark. These are the erasing thread's own counters
on three log nodes, with no traffic. The bytes read include those from the page cache.

| purge | CPU, ms | read, MB | written, MB |
| --- | --- | --- | --- |
| the first, with cold code | 290 to 320 | 95 | 25.6 |
| with nothing to erase | 80 to 90 | 35 | 0 |
| after 500 more deletes | 200 | 94 | 25.6 |

By the code, a rewritten segment takes four syncs, and the newest one a fifth on the writing thread. Between passes there is no I/O but for the orders.
Not measured: the latency of writes during a pass, a post directory that is not in memory, and a row node's merges.

## Two leads that were dismissed

Both were judged from the code, and not tried.

- An old log looks for its archived segments under its present node's name. But the runbook moves one only to the new machine of the same node, and a node without a seat reads its own where they lie. On any other node, a refill would name the entries as unreadable, and not pass over them.
- Lost deletes are saved 1,000 at a time, each time after a call to every log node, which takes a second if one is silent. A million would thus add minutes to an export, a move or a refill. The restored stores serve meanwhile, since they read no archive.

## Not built

The event `close`, erasure of the texts that edits replace in living posts, and a way to declare the other data center gone.
