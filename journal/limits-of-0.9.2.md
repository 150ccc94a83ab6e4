# Which stated limits of 0.9.2 are bugs?

A record of that release. The [known issues](../docs/known-issues.md) have today's limits.

The docs and the journal state limits that excuse a loss, a wrong answer or an outage. This page holds each against the specification.
**The verdicts are a model's, by reading.** It wrote none of the code, and ran nothing. It read the docs and the journal, and the code only for rollbacks, mismatches and enabling a view. No fix below has been tried unless its row says so.

[Release 0.9.3](bugs-of-0.9.3.md) has since fixed or tried most of them.

The K and W numbers come from two lists that were made for 0.9.0, and are not those of [the earlier page](promises-in-the-docs.md). A limit with several parts is under its worst verdict.

## Bugs with a fix left to try

### Wrong answers

| | what happens | the promise | a fix to try |
| --- | --- | --- | --- |
| W13 | After `abandon`, the survivor can show later events without earlier ones. Events with different homes, and an import's files, are promised no order | Visibility abroad may be delayed, but never reordered | [Its file](bugs/abandon-shows-events-past-a-gap.md) finds no fix that also shows every mirrored event. But freshness is promised only while the sides are connected. So let reads stop at the lost side's last whole cut until a refill, and let exports and erasure cover all that was mirrored. A gap after a refill from empty disks is a true loss |
| W6 | An author can [choose an id](bugs/chosen-ids-make-work-quadratic.md#what-is-left) that gives a post another's refresh mark, and a chain then skips one. Repeats in a busy feed, posts over two minutes late and a 410 are all in the specification | A chain of refreshes shows every post, or gets an error | Key the marks with the cluster's secret, in a new version of `top`, once all gateways know it |
| K21 | A refresh skips posts in silence if the clocks of the gateway and of control's leader are over 25 s fast. Where those share a machine, that is one clock | The same | Take the earliest clock of all control replicas, and of the other side's. Nothing helps if all are wrong |
| K12 | A rollback lets an uncompared list copy serve once no row copy has been live for 10 s. It then frees the row copies, which were the only witness | No entry is wrong, whichever store serves it | Wait unless the operator forces it, and keep the row copies until they have been compared |
| K11 | A copy that goes wrong after its verification serves until someone runs `verify`. A copy from its only sibling is compared only with that one, and a view that is only on the list store with nothing. Before a cutover, a list copy serves on even after a mismatch | The same | Verify at intervals, at the throttle's pace. Let the log decide a mismatch before the cutover too: replay the row copies first, and bar and replay the list copy if they still differ |
| K10, W7 | Nothing notices if all of one store's copies are built wrongly while the other has none, which is always so with `--store row`. One faulty machine that derives a part for all copies is enough | The same | With no list copy, derive each part on two machines and compare the checksums. A bug that every machine shares [has no witness](bugs/rows-take-over-without-a-witness.md) |
| W31 | Both sides go back to before a delete whose post is erased in the archive. Copies [now agree](bugs/erased-post-outlives-its-delete.md), but both an export and its next piece can hold the implied delete | An export's pieces together have each event once | Let the export's last position name the implied deletes that it has written early |
| W32 | A session that lost nothing gets 409 if a side was put back and the other has restarted since, or after 1,024 eras. A batcher's user can get it again and again from another process, or past the batcher's bounds. The repeats after `abandon` [are fixed](bugs/batcher-409-after-abandon.md) | A session gets 409 when its events were lost | [Tokens that name the home's era](bugs/quiet-side-put-back-gives-a-needless-409.md). Let the token of a 409 name the loss that it has told of, so that any gateway can pass over it |

### Texts that stay

| | what happens | the promise | a fix to try |
| --- | --- | --- | --- |
| W27 | A cluster from before 0.9.2 can keep texts of up to 7 bytes. For new clusters this [is fixed](bugs/purge-leaves-a-short-text.md), and so is [the count of edits](bugs/erasures-miss-edits.md). `waiting` still counts posts, and not texts | A deleted text leaves every file | Blank the text in place, and keep the hash and the CRC's correction in a file beside the segment. The four forms that were weighed all keep them in the event |
| W28, K55 | A pass takes a day for each TB, and begins up to 3.5 days after the delete, so over 4.5 TB on one replica miss the deadline. A copy that is built from the archive can keep a text as long as the archive does. A paused move or a damaged unused file holds erasure up without end. Waiting for a node that is away, or for the other side, is in the specification | At most 8 days, or 30 for the archive | Pace a pass by its deadline. Filter replays as exports are filtered. Drop a paused copy once its texts are due |

### Outages and delays

| | what happens | the promise | a fix to try |
| --- | --- | --- | --- |
| W22 | A refill [stalls the survivor](bugs/refill-stalls-the-survivor.md), and a flood of [costly posts](bugs/costly-live-posts-fail-reads.md) fails a few reads. Surges and imports [have a fix](bugs/cuts-wait-for-starved-flushes.md), with one passing run each | A heavy caller harms nobody else | Admit a refill's events in steps, which was built once, and answer with `Feedshift-Behind` meanwhile. Weigh mirrored posts by their fan-out |
| W15 | Callers behind one proxy count as one, and the byte budgets tell no callers apart. So a flood holds up or refuses others' writes | The same | Tell callers apart by a trusted forwarded address, and give each a share of those budgets |
| K59 | By estimate, the first read of a feed behind 20 million deleted entries outlasts its deadline, and again after each change of the row | The same | Let a read that gave up leave its place for the next, or rewrite that one row |
| K47 | If a view's copies differ with no majority, all of the shard's reads fail, even while the view is only being verified. Emptying the hot sets costs only time | Only a shard in its cutover may delay reads | Bar only the view's reads when the main tables' digests agree |
| K46, W17 | In a second move, a mismatch of the sums stops all reads of the data center. A gateway without the new cluster file cannot read from the target, and the operator has to check for one | The same | Keep the sums for each pair of a source and a target shard, and bar only those that differ. Hold the cutover until every live gateway knows the target |
| W18 | A second move cuts all shards over at once, and refuses `--shards`. Its source [can now be verified](bugs/source-of-a-second-move-cannot-be-verified.md). No design can roll back into memory that is too small | The cutover is per shard | Route each key by the epoch of its target shard. The restaurants' tags, which depend on the sharding, are the hard part |
| W26 | A move slows acknowledgements by up to three times, and twice stalled them for 0.5 to 1.1 s. [The likely cause](bugs/deleted-files-stall-acknowledgements.md) is fixed, but the runs were not repeated, and no test bounds the harm | The move stalls nothing | Repeat those runs, with and without a move. Bring back the pacing by latency, with its tests |
| W30 | `views enable` asks only its own side's log and control nodes whether they know views. No wrong answer is known to follow | New reads get 501 until both sides have recorded that all their nodes know them | Wait for that record, as erasure waits for all nodes |

### Those that need speed work

| | what happens | the promise | a fix to try |
| --- | --- | --- | --- |
| W24 | The page p99 was 35 ms in the worst 10 s at full scale, 42 with faults, and 72 on one-core machines | 30 ms | Profile the worst seconds, and size machines with more slack |
| W12 | The catch-up after a minute's partition at the peak took 13.7 s | 10 s | Make the stores apply a backlog faster, or size them for it |
| W16 | A cluster's [first reads](bugs/first-reads-of-a-cluster-are-slow.md) take up to 1.6 s on four cores. A 503 during a mismatch is in the specification | Only a cutover delays reads, for at most 1 s | Cheaper cuts, and fewer processes on a small machine |
| W25 | On four saturated cores, two moves failed 1,120 and 62 calls, against 171 and 0 with 0.6.1 | The move alone fails no call | Repeat the runs, and slow the move while calls fail |
| W29 | A page that the hot set covers takes a second round of calls with `include=likes` | No further round trip | Keep likes in the hot set, at [the cost that was weighed](optional-views.md#the-hot-set) |

### Only in an upgrade from an old release

| | what happens | the promise | a fix to try |
| --- | --- | --- | --- |
| K13 | A control leader of 0.7.0 lets a wrong copy and its shipped twin outvote the right one | No entry is wrong | Lend no files until all three control nodes know of origins |
| K60 | With the `heap_mb` that an earlier `deploy` gave, a full list node on a machine under 8 GiB can be killed. That 0.6.1 refuses a file with a `watch` token breaks no promise | No node dies of a load | Cap the budget at the start, by the machine's memory |

## Fixed

| | the limit | the fix |
| --- | --- | --- |
| W1 | A replaced machine formed a second majority with a restored peer | [Fixed](bugs/replaced-machine-forms-a-second-majority.md). That file shows why nothing can stop two replaced machines that reach no node that knows |
| W21 | After a flood in a partition, the other side refused reads for up to 37 s | [Fixed](bugs/catch-up-after-a-flood-is-taken-for-too-slow.md), on the evidence of two runs, so its script is still listed as open. The specification allows 503 in a catch-up that gains too slowly |
| W23 | An import of deletes stalled a full list store | [Fixed](bugs/deletes-stall-a-full-list-store.md) |

## No fix is possible

| | the limit | why |
| --- | --- | --- |
| K5 | A lone data center serves disks that were all put back | Its whole state is then one that it once rightly served from, and it has no witness outside |
| W3 | The same, and an abandoned or replaced side takes writes until it hears of that | A side that hears nothing [sees a partition](bugs/abandoned-side-without-control-acknowledges.md#what-cannot-be-fixed), in which it must take writes. Its refill keeps them |
| K8, W4 | Content that got 409 counts after a refill that has only a dead leader's disk. For rivals and reused identities, see K24 | The run in which it was acknowledged [leaves the same disk](bugs/refill-saves-a-content-that-got-409.md#what-no-design-can-tell) |
| K9 | A disk that reports a sync that it did not make can lose events | Until the power fails, it answers every call as an honest disk does |
| W10 | A link with too little bandwidth counts as parted, with no bound on the delay | Events cannot show before their bytes have crossed. The only other choices are to refuse live writes or all reads. Answers say that they are behind |
| W14 | A full list store refuses writes, also in a move | It [can only refuse, go stale or drop data](bugs/full-list-store-refuses-writes-in-a-move.md). The move is the cure and not the cause, but this stays a known issue |

## No promise is broken

| | the limit | what allows it |
| --- | --- | --- |
| K6, W2 | Events are lost with two disks of one group, or with all of their home's disks before they are mirrored | Saved means durable on a majority at home, against crashes, pauses and restarts. The specification provides for events that are lost with their disks |
| K7 | A side that is wrongly vouched for serves old data, and can take a rival | The specification lets an operator make a side serve that cannot check its disks. By default it gives 503 |
| K34, W20 | A side that restarts as a whole and cannot reach the other gives 503 until `vouch`, even after `abandon`. For the list store's room in a partition, see W14 | The specification demands that 503 |
| K32, K33, W19 | One dead and one killed replica stop a group, and one partition without a majority stops a side's reads | A fault may cost time. A side that cannot answer rightly and freshly must give 503. [A killed replica cannot prove its votes](replica-states.md#limits) |
| K37 | A dead or starved list node fails reads until it has replayed, or row copies take over | The specification's list store does not survive a node's loss, and a slow side must give 503 |
| K48 | A tie between copies stops a shard's reads for a whole replay | A read that cannot be answered rightly gets 503 |
| K54 | While the archive is down, old events get 503, replays wait and disks fill | A write whose identity cannot be checked gets 503, and is sent again |
| K56 | An emptied log node leaves its groups no spare while it copies, and a dead one cannot be drained | A node with an empty disk must catch up before it votes. A dead one can be replaced |
| W5 | Counters never fall only within one side, or with a session. Ratings and totals fall | The specification's rules for readers have that scope, and those two are state and not counters |
| W8 | Own writes need a viewer, and on the other side a session | The same rules |
| W9, W11 | A read may get 503 in place of a fresh answer. The other side's outage and the catch-up count as parted, and the 10 s hold only up to the sized peak | The specification's rule on freshness says each of these |
| K22 | Someone who pages through likers or followers misses a user whom a further like moves | A list is ordered by the deciding event, a cursor is a place in it, and only one page is one snapshot |
| K23 | An app that writes to both systems during its copy counts likes twice | It sends two identities, and each counts once. [The guide](bugs/a-live-import-counts-likes-twice.md) no longer leads there |
| K24 | Rivals that both sides accept both count, and so does an identity that is reused with another time after a billion others | The specification's rules on identity say both |
| K16 | A text that an edit replaced stays until its post is deleted | Erasure is promised only for deleted posts |
| K17 | An erased text's hash lets someone test a guess. Texts stay in free blocks, in memory and on replaced machines | The specification keeps a hash, and covers the cluster's files. The way from the log's memory back into files [is closed](bugs/refill-brings-purged-texts-back.md) |
| K25 | All nodes share one certificate and secret, folders are not encrypted, and `local` has no TLS | Only calls are promised a check, by token. Nothing is promised against someone who holds a node |
| K26, K27 | The app token acts for anyone, and a `read` token exports every text. A `watch` token sees operators' names and addresses, and up to eight keys of a mismatch | The specification gives the first two those rights. Those names and keys are on the status and the live page, and are no event, feed or counter |
| K78 | A gateway of 0.6.1 takes an import that is meant for the other side. A start does not check the dates in `authority` | An event may be sent to either side, and is saved. Nothing is promised of certificates |
