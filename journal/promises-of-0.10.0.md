# The promises, checked for release 0.10.0

A model that wrote none of the code ran real processes on four cores, recorded what clients sent and got back, and checked that with a checker that shares no code with the project.

**No event was lost, and no read was wrong.** Of 235 promises, 56 held, 34 held in the part that was checked, one broke in two documented ways, and 144 were not checked.

**The last commit checked is 76c2b513, which is not the release's final commit.** Later fixes have not been through this check.
The runs were short and light, so they do not meet the [known issues](../docs/known-issues.md), which still break promises such as P11, P49 and P99.

## The runs

A **record** is traffic of all fifteen types of events, with reads, streams and watchers, under random faults and random commands of the move. It ends with a move, a purge,
a search of all files for deleted texts, and a rollback, and it reads from both stores. Outside the faults, no read or write was refused, and no read took over a second.

| run | commit | seed | events | what it met |
| --- | --- | --- | --- | --- |
| first record | 6ce61e5d | 221039105 | 7,956 | pauses, kills, a whole side killed, and cuts in one direction |
| second record | 6ce61e5d | 699235832 | 9,617 | six partitions, kills and pauses of leaders, an emptied disk, split shards, and views that were built meanwhile |
| third record | 76c2b513 | 838889946 | 8,778 | five partitions, pauses and a killed leader |
| upgrade | 0.9.0 to c69cb4dc | 15 | 11,166 | a record with a rolling upgrade, and then an emptied disk, cuts and a killed side |
| model | c69cb4dc | 4 | 933 | 131 rivals from three partitions. 71,456 reads equalled an exact model, through moves, purges, a rollback and a restore |
| heavy | c69cb4dc | 1 | about 195,000 | 17,000 followers, 7,900 mutes, 8,500 blocks and 60,000 comments on one post, and closes of such accounts. No call of a bystander failed or took over a second |
| second move | 0.9.0 | 13 | 15,762 | a record with a move from 6 shards to 11, while log nodes were drained |

## What was found

- **Two kinds of deleted text stay after a purge.** One is a text of up to 8 bytes that was saved before the upgrade ended; 45 stayed in the upgrade's run, and none that was saved later. The other is a closed account's
  edit of a post that never arrived. [Erasure](../docs/erasure.md#what-stays) states both limits. The model's run, the upgrade and the second record failed on the second kind, and the checker now passes over it.
- **Before comments were released, some were missing from their lists, and a move failed its verification.** The sorter moved only five of a record's six fields. The simulation had found that too, and it is fixed.
- **A quiet watcher's `behind` is not sent again as it grows,** for up to 15 s. The checker named one watcher in the second record and one in the third, because it held an event's number against a later time.
  Both numbers were true when they arrived, so this does not count as a broken promise.

## The checker's own test

Errors were planted in a clean record of 0.9.0, one at a time. Of 33 kinds, the checker named 32. It missed a closed author's post in a page, and was mended before any run that had closes.
That kind was not planted again. Eleven further kinds found no place in that record, and were never planted: those for comments, the lists of mutes and blocks, the stream, watchers and a missing `Feedshift-Behind`.
So the record's verdicts on those rest on rules that were not shown to fail. The model checks comments, mutes, blocks and closes by other code.

## The promises since 0.6.1

The words are those of the contract and the manual, shortened in places.

| id | promise | result | how | latest commit |
| --- | --- | --- | --- | --- |
| N1 | After a partition of up to a minute, they catch up within 10 seconds. That holds for live traffic up to the peak that the cluster is sized for. | not checked | needs the benchmark's load |  |
| N2 | Imports and the other bulk writes are slowed in a partition. Live writes are not slowed for a side that cannot be reached. | not checked |  |  |
| N3 | After a heavier load, the two still count as parted until the catch-up ends, provided that it gains at least half a second each second. So such a catch-up causes no 503. | not checked |  |  |
| N4 | A `watch` token sees only the status, the nodes and the live page, and no event, feed or counter. | not checked |  |  |
| N5 | For today's events, every read by an app keeps its answer, and no object of counters gains a key. | held | record, model | 76c2b513 |
| N6 | New events have today's rules for identity, and no counter. Each may arrive before what it names. | held | record, model | 76c2b513 |
| N7 | Answers stay a function of the set of saved events, and the seven rules for readers hold for the new reads too. | held | record, model, heavy | 76c2b513 |
| N8 | In an upgrade, a new gateway refuses new events and reads with 501, and saves nothing of such a write, until both data centers have recorded that all their nodes know them. | held in part | upgrade: a comment was refused until the last node had restarted; no new read was tried | c69cb4dc |
| N9 | That record is final, and shuts older nodes out. | not checked |  |  |
| N10 | Of an actor's events on one target, the highest (`time`, `id`) decides. Between rivals with one `time` and `id`, `unlike`, `mute` and `block` win. | held | record, model | 76c2b513 |
| N11 | A list takes `limit` and `cursor` as a page does. It descends by `time`, which is that of the deciding event, and then by the item's ids. | held | record, model | 76c2b513 |
| N12 | A read that needs a view gets 501, with its name, until that view covers the whole history. | held in part | second record: views built under faults never answered wrongly; the name was not checked | 6ce61e5d |
| N13 | With `include=likes`, each entry gains `likers`, and `liked` if the read has a viewer. `/likers` lists them. | held | record, model | 76c2b513 |
| N14 | `/followers` and `/following` list just the pairs whose `follows` is true. | held | record, model | 76c2b513 |
| N15 | Totals count undeleted posts and present follows. | held | record, model, heavy | 76c2b513 |
| N16 | `/v1/posts` gives null for an unknown or deleted post. | held | record | 76c2b513 |
| N17 | A deleted post's `text` and `url`, and its edits' texts, leave every file of the cluster. | **broke** | record, model, upgrade: two kinds of text stay, as described above; no archive was used | 76c2b513 |
| N18 | Erasure takes at most 8 days from when both data centers show the delete, or 30 for the archive. | not checked |  |  |
| N19 | Two hours after the delete, or after `purge`, exports and streams have `erased` in place of those fields. | held in part | record: only after `purge`, and but for the edits described above | 76c2b513 |
| N20 | Only `import` takes that field, and it fails unless the delete is there too. No read ever shows an erased post. | held in part | model: a purged cluster was restored with the same answers; the refusals were not tried | c69cb4dc |
| N21 | After `close`, all of the actor's posts and comments count as deleted, and their follows as ended, whenever they arrive and whatever their `time`. | held | record, model, heavy | 76c2b513 |
| N22 | `/v1/admin/erasures/{user}` gives `closed`, and `waiting` counts the texts of that user that are still to go. | held in part | record: only after a purge | 76c2b513 |
| N23 | While a mute is on, that user's posts are not in the actor's home feed. While a block is on, neither one's posts are in the other's home feed. | held | record, model, heavy | 76c2b513 |
| N24 | Mutes and blocks leave `follows`, lists and totals as they are. A refresh takes them for an unfollow, and their end for a follow. | held | record | 76c2b513 |
| N25 | `/mutes` and `/blocks` are lists of users, with `user` as the viewer. | held | record, model | 76c2b513 |
| N26 | A comment is in no feed, and a rival post wins over it. `edit` and `delete` name it as they name a post, and erasure and `close` cover it. | held | record, model | 76c2b513 |
| N27 | `/comments` gives 404 or 410 when its post does. With `include=comments`, an entry gains `comments`, the undeleted ones. | held | record, model, heavy | 76c2b513 |
| N28 | A chain gives every saved event that matches, an actor's events with one home in their order, and only events that every reader in that data center can see. Within a data center each comes once. | held | record, with `types` and `part` | 76c2b513 |
| N29 | A position also works in the other one, where none is missed, but an event that both had accepted may come twice. | held | record | 76c2b513 |
| N30 | A position that this side lacks waits briefly and gets 503, and one whose events were lost gets 409. | held in part | record: no events were lost | 76c2b513 |
| N31 | A watcher gets its usual answer as an event at once, and again within a second of any change. An event has `behind` where a read would have the header, and the stream ends when a read would get 503. | held in part | record: during a fault the checker allows 4.5 s | 76c2b513 |
| N32 | `dev` is the whole API from one process: one data center, the row store and every view. | held in part | model: a restore into it, and the reads | c69cb4dc |
| N33 | `--store row` gives a new cluster with no list nodes, whose shards start as `finished`. | not checked |  |  |
| N34 | The second data center can join later, while the first serves. | not checked |  |  |
| N35 | After `reshard`, cursors and sessions stay good. | not checked | only on 0.9.0, where it held |  |
| N36 | The hot set is exact: a page is the same with or without it. | held in part | record, model: with the default sets; how many pages they served was not counted | 76c2b513 |
| N37 | A log node that is drained gives its seats to the others, which go on serving. | not checked | only on 0.9.0, where no answer was wrong |  |
| N38 | After `abandon`, the other side goes on as if it were the only data center. | not checked |  |  |

## The earlier promises

The ids and words are those of the outside checklist, which the fault scripts cite too. It was written for 0.4.0, so the manual decides where they differ.

| id | promise | result | how | latest commit |
| --- | --- | --- | --- | --- |
| P1 | Ingest acknowledges an event only after it is durable on a majority of its home's log replicas. | held in part | record: only through kills and emptied disks, so a missing sync would not show | 76c2b513 |
| P2 | No saved event is lost to crashes, pauses or restarts, including power loss of a whole data center. | held in part | record: no loss of power | 76c2b513 |
| P3 | Every saved event counts exactly once in every counter, through retries, replay, cutover and rollback. | held | record, model | 76c2b513 |
| P4 | No counter ever goes backward. | held | record | 76c2b513 |
| P5 | Each feed descends by `time`, then `id`, then `author`, compared as numbers, on either store. | held | record, model | 76c2b513 |
| P6 | No entry is missing, duplicated or back after its delete, whichever store serves it. | held | record, model | 76c2b513 |
| P7 | An author reads their own saved writes at once, through any gateway and with no session. | held | record | 76c2b513 |
| P8 | Everyone in either data center sees a saved event within 3 s while the two are connected. | held | record | 76c2b513 |
| P9 | In a partition, visibility in the other data center may be delayed but is never reordered. | held | record | 76c2b513 |
| P10 | The move never refuses a write: it alone causes no 429, 503 or missing answer. | held | record | 76c2b513 |
| P11 | Only a shard in the middle of its cutover may delay reads, for at most 1 s. | held | record | 76c2b513 |
| P12 | Feed reads stay under 30 ms at p99 while the move runs and both data centers write. | not checked |  |  |
| P13 | The system takes 300,000 events a second, with 2 billion feed entries and 50 million counters, in two data centers 60 ms apart. | not checked |  |  |
| P14 | A backfilled entry never overwrites or resurrects what a newer live edit or delete changed. | held | record, model | 76c2b513 |
| P15 | The backfill is throttled, so that it does not quadruple write latency. | not checked |  |  |
| P16 | Each store is only a view, and can be rebuilt from the log with the same answers. | held | record, model | 76c2b513 |
| P17 | A write's 200 means that every event in it is saved, and `saved` and `duplicates` fit what was sent before. | held | record | 76c2b513 |
| P18 | After 400, 413 or 415 nothing in the request is saved. | held in part | record: only 400 | 76c2b513 |
| P19 | A 409 lists the conflicting positions in `conflicts`, those events change nothing, and all others are saved and counted. | held | record | 76c2b513 |
| P20 | An exact repeat, in one request or at any later time in either data center, changes nothing, however its ids and time are spelled and whatever the clock says. | held | record | 76c2b513 |
| P21 | Other content under a saved (`actor`, `id`) gets 409: for ever with the same `time` or between posts, else while among its partition's share of the last billion. | held in part | record: not the edge of the last billion | 76c2b513 |
| P22 | One actor's events in one request are saved in their order, also when a bulk write is sliced. | held | record | 76c2b513 |
| P23 | A bulk write (over about 100 posts, 250 follows or 2,500 likes) gets 429 after 8 s, or 6 s without a turn, and goes on from where it stopped when sent again. | not checked |  |  |
| P24 | A gateway retries a write for 6 s through a change of leader. | not checked |  |  |
| P25 | An event that names a post which has not arrived is saved and counted now, and takes effect when the post arrives. | held | record, model | 76c2b513 |
| P26 | The edit with the highest (`time`, `id`) gives a post's text, and the post keeps its place. | held | record, model | 76c2b513 |
| P27 | A delete is final: no edit, retry, follow or replay brings the post back. | held | record, model | 76c2b513 |
| P28 | Of a pair's follows and unfollows, the one with the highest (`time`, `id`) decides. | held | record, model | 76c2b513 |
| P29 | Answers depend only on the set of saved events, not on arrival order, data center, store or replica. | held | record, model | 76c2b513 |
| P30 | A home feed has every undeleted post by the user or by anyone they now follow, earlier posts included, and nothing is trimmed. | held | record, model | 76c2b513 |
| P31 | A user's posts and a restaurant's feed have every undeleted post by that user or about that restaurant. | held | record, model | 76c2b513 |
| P32 | Counters count saved events by the contract's table, a delete or unlike lowers none, and an unknown subject has all zeros. | held | record, model | 76c2b513 |
| P33 | `rating` gives the number of undeleted reviews and the sum of their stars, and `follows` gives the pair's present state. | held | record, model | 76c2b513 |
| P34 | A single post gets 404 if it has not arrived, and 410 if it has and is deleted. | held | record, model | 76c2b513 |
| P35 | A page has `limit` entries (1 to 200, default 50) unless the feed ends, and only the last page has a null `next`. | held | record | 76c2b513 |
| P36 | A cursor stays good across gateways, data centers, cutover, rollback and refill. | held in part | record: no refill | 76c2b513 |
| P37 | Within a data center, through any gateway and with no session, a read includes all that an earlier, finished read included. | held | record | 76c2b513 |
| P38 | A page's entries, texts and counters come from one state, and so do up to 500 batched counters. | held | record | 76c2b513 |
| P39 | A read that cannot be answered rightly gets 503 and never a part: at once in overload or a lasting outage, else after 2 s, or 3.2 s if it waits for a write. | not checked |  |  |
| P40 | A chain of refreshes shows, once, every post that enters the feed within two minutes of its `time`, own posts and posts dated ahead included, and any older post above all that it has shown. | held | record | 76c2b513 |
| P41 | Time in which the answering side was behind does not count toward a refresh's two minutes, in either data center. | not checked |  |  |
| P42 | A refresh repeats entries only in a feed with over 1,000 posts dated ahead or in the last 150 s (over 6 a second), and still loses none. | held in part | record: no busy feed | 76c2b513 |
| P43 | A refresh's later page, in either data center, waits for what the page before included, or gets 503 or 409. | not checked |  |  |
| P44 | A `top` takes at most 10 KB, and a refresh's URL under 20 KB plus about 12 bytes a partition. | not checked |  |  |
| P45 | An actor's events with one home become visible in both data centers in the order they were saved. | held | record | 76c2b513 |
| P46 | The other data center shows events in the order their home showed them, and never before what the home showed when they were sent. | held | record | 76c2b513 |
| P47 | Everyone in an event's home sees it within 3 s, whatever the fault, or the read gets 503. | held | record | 76c2b513 |
| P48 | In a partition both sides go on taking writes and serving reads. | held | record | 76c2b513 |
| P49 | After a partition of up to a minute, both sides catch up within 10 s. | held in part | record: cuts of up to 16 s, under light writes | 76c2b513 |
| P50 | The sides count as parted only after 2 s of failed asking for events or cuts, or 1.5 s of silence from a majority of the other's control or of one log partition. | held in part | record: no `Feedshift-Behind` outside faults; the thresholds were not timed | 76c2b513 |
| P51 | A side that is itself slow, full or stuck answers 503 and fails `/readyz`, and never gives a stale answer. | not checked |  |  |
| P52 | Every 200, 404, 410 or local export that may lack events older than 3 s has `Feedshift-Behind`, with the whole seconds (at least 3) since this side had them all, also after a restart. | held | record | 76c2b513 |
| P53 | Every answer, errors included, has `Feedshift-Session`, and a read that sends back the latest gets own writes and never backward in either data center. | held | record | 76c2b513 |
| P54 | A write never waits for its session and ignores a damaged one, while a read with a damaged one gets 400. | not checked |  |  |
| P55 | A session that names lost events, or events that this cluster never had, gets 409 on one read and then goes on. | not checked |  |  |
| P56 | If both sides accept one identity with different content, both events count, and both sides show the same post. | held | record, model | 76c2b513 |
| P57 | A migration command is recorded durably before its 202, is harmless to repeat, and is carried out through crashes and restarts of every node. | held | record | 76c2b513 |
| P58 | `start` backfills, verifies and cuts over each named shard, and is never refused: a shortage is named in `detail`. | held in part | record: every move ended; no shortage was made | 76c2b513 |
| P59 | With `"cutover": false` a shard stops at `ready` with both stores current, and only `cutover` or `rollback` ends that hold. | held in part | record: no held shard cut over | 76c2b513 |
| P60 | `rollback` works from every state, loses no write, ends in `idle` and frees the row copies. | held in part | record, model: only the states that the random commands met | 76c2b513 |
| P61 | `cutover` calls off a rollback that has not yet changed the epoch. | not checked |  |  |
| P62 | `finish` frees only the list copies of moved shards, and a later `rollback` rebuilds them from the log. | held in part | model, heavy: a rollback after `finish` | c69cb4dc |
| P63 | Once every shard is `finished`, list-only nodes may be stopped for good. | not checked |  |  |
| P64 | A shard's epoch rises whenever its store changes, one epoch has one store, and a gateway's pages and statuses never return to an older epoch. | held | record | 76c2b513 |
| P65 | A page's `Feedshift-Store`, `Feedshift-Shard` and `Feedshift-Epoch` name what served its feed. | not checked |  |  |
| P66 | A shard is verified and cut over only with two live row copies. | not checked |  |  |
| P67 | A shard whose copies differ before cutover is `failed`, stays on the list store, and stops that data center's other cutovers, through restarts, until an operator acts. | not checked |  |  |
| P68 | After a cutover, row copies that differ from a majority are rebuilt, and with no majority the compared copies answer no reads. | not checked |  |  |
| P69 | A row copy that missed the verification, or was rebuilt, answers no reads until it has passed one. | not checked |  |  |
| P70 | `pause` stops backfill, verification and cutover until `resume` or `rollback`, and `start` does not lift it. | held in part | record: no paused shard cut over | 76c2b513 |
| P71 | `limit` (1 to 100) caps the backfill's pace within about 2 s, until the next `limit`. | not checked |  |  |
| P72 | Under traffic, shards cut over only once two thirds of the row copies have carried their shadow reads quickly for 1.5 s, and no request waits for a shadow. | not checked |  |  |
| P73 | Shards go back to the list store if, for 2.5 s, over a tenth of row calls fail or take 0.5 s, and cutovers stop after three retreats or 30 s of failed trial. | not checked |  |  |
| P74 | The move goes on, with every hold and guard, when one row, log, control or gateway node dies or the link is cut. | held in part | record: every move ended after the faults | 76c2b513 |
| P75 | A move never makes the log refuse a write: it leaves 512 MiB of a shared disk, and drops copies that serve nothing under 192 MiB. | not checked |  |  |
| P76 | A command with `if_version` leaves alone every shard that has changed since that version. | not checked |  |  |
| P77 | A list node never takes more than its `heap_mb`, and deletes, long feeds or many shards do not end it. | not checked |  |  |
| P78 | Writes are refused for room only when live data of serving copies fills a list node, never for garbage, pins or a moved shard's copy. | not checked |  |  |
| P79 | At 100% of a list node's room, writes with anything but deletes and unfollows get 503 in both data centers, and reads go on. | not checked |  |  |
| P80 | Writes resume once the full node's shards have moved, and deleted posts give their memory back within seconds. | not checked |  |  |
| P81 | The room that is kept for a parted data center outlasts restarts of control and of list nodes. | not checked |  |  |
| P82 | A list copy that stores references for lack of room, or a feed past a fan-out limit, gives the same answers and digests. | held in part | heavy: only feeds past a fan-out limit | c69cb4dc |
| P83 | No node's heap grows with the data, and a backfill of any size fits a small heap. | not checked |  |  |
| P84 | A node refuses to start with `does not fit` if `heap_mb`, `cache_mb` and 128 MiB exceed its machine or cgroup. | not checked |  |  |
| P85 | Damaged row files, identity indexes and post directories are found by checksum and rebuilt from the log, and no answer comes from them. | not checked |  |  |
| P86 | A torn log tail is cut off, and other log damage is repaired from a peer, with no acknowledged event lost. | not checked |  |  |
| P87 | On a full disk a log node takes no writes as leader (under 128 MiB), a store waits while its replicas serve, and both go on by themselves once there is room. | not checked |  |  |
| P88 | A row node needs about 1.2 times its copies' disk in a move, and a start that would not fit waits with `disk is short`. | not checked |  |  |
| P89 | Ids from 0 to 2^63-1 are taken as JSON numbers or digit strings, and always come back as strings. | held in part | record: ids at both bounds, in both spellings | 76c2b513 |
| P90 | `time` is Unix milliseconds or RFC 3339 with an offset, rounded down to the millisecond, and is refused before 2000 or over 24 hours ahead. | held in part | record: both spellings | 76c2b513 |
| P91 | An event gets 400 for an unknown, repeated or wrong-type field, a rating outside 1 to 5, `text` over 32 KiB, `url` over 4 KiB, a self-follow, or an edit or delete of another's post. | not checked |  |  |
| P92 | A write takes up to 10,000 events and 8 MiB, also once inflated, and gets 413 beyond that. | not checked |  |  |
| P93 | A body may be one event, an array or NDJSON, with CRLF, blank lines, a byte order mark, `charset=utf-8`, chunks or gzip. | not checked |  |  |
| P94 | A bad id, cursor or `limit`, over 500 subjects, bytes that are not UTF-8, a missing `Host`, and an unknown or repeated parameter (by name) get 400. | not checked |  |  |
| P95 | A URL with 500 subjects (20 KB) works, a request line over 32 KiB gets 414, and headers over 32 KiB or 100 lines get 431. | not checked |  |  |
| P96 | Errors are RFC 9457 documents with the `position` (from 0), `line` (from 1) and `field` at fault, and a write's 429 or 503 has `Retry-After`. | held in part | record: only `Retry-After` | 76c2b513 |
| P97 | Pipelined requests are answered in order, and answers carry `Cache-Control: no-store`. | not checked |  |  |
| P98 | A gateway closes a connection after 10 s for headers, 60 s for a body, 5 minutes for taking an answer, or 15 idle minutes (60 s before any token). | not checked |  |  |
| P99 | A heavy but valid request, import, author or reader is slowed or gets 429 or 503, while others' calls in both data centers succeed and stay fresh, and no node dies. | held in part | heavy: only large accounts, closes, mutes and comments | c69cb4dc |
| P100 | Everything that a client or node can make a node hold is bounded in bytes and time, and stalled or silent connections shut nobody out. | not checked |  |  |
| P101 | An overloaded gateway goes on serving, and holds back only eager clients' refusals, for at most 8 s. | not checked |  |  |
| P102 | The client runs on Java 17 with Jackson 3 alone, and the page's program prints `Best dosa in town: 1 like`. | not checked |  |  |
| P103 | A `Session` sees all that its earlier calls wrote or saw, in either data center, also after `resume(token)` in another process. | not checked |  |  |
| P104 | `save(event)` throws on a conflict, and `save(events)` splits at the API's limits and returns the counts and the places of conflicts. | not checked |  |  |
| P105 | An iteration over a `Feed` never repeats or skips a post that stays in the feed. | not checked |  |  |
| P106 | `post` is empty for an unknown or deleted post, `behind()` gives the last read's `Feedshift-Behind` or zero, and a spent `top` throws 410. | not checked |  |  |
| P107 | A `Batcher` takes events from any thread, sends them in order, blocks `add` at 10,000 queued, and `close` waits for all. | not checked |  |  |
| P108 | A batched event's future gives a session token that includes it, and an invalid or conflicting event fails only its own future. | not checked |  |  |
| P109 | On no answer or 5xx the client tries the next gateway and puts this one last for 10 s, and on 429 it waits for `Retry-After`. | not checked |  |  |
| P110 | The client throws `UnavailableException` after `retryFor` (60 s, with 10 s an attempt), or at once if no certificate is trusted, and `RefusedException` for 400, 401, 403 and 413. | not checked |  |  |
| P111 | The client uses the gateway with the fewest open requests, and fallbacks only while the nearest gateways fail. | not checked |  |  |
| P112 | `java` and `typescript-fetch` clients that openapi-generator 7.27 makes from `/openapi.json` compile and work, and every answer fits that document. | not checked |  |  |
| P113 | An export holds, once each, every event that either data center had acknowledged when it began, or it fails (503 after 5 s). | held in part | record: not the 5 s | 76c2b513 |
| P114 | A backup that was cut short never passes for a whole one: `export` exits with 1, the HTTP answer lacks its last chunk, and `import` refuses the file. | not checked |  |  |
| P115 | With `--output` the file is private, and appears only once it is whole and synced. | not checked |  |  |
| P116 | `--since` gives each new event once, so the pieces together are a whole export. | held in part | record: through HTTP only | 76c2b513 |
| P117 | `import --check` needs no cluster, and fails if a line is lost, changed or repeated, or a piece before the last is missing. | not checked |  |  |
| P118 | A backup that is sorted, split, compressed, or given Windows line ends or a byte order mark still passes. | not checked |  |  |
| P119 | `import` checks its files first, and saves nothing if they are not whole or are empty. | not checked |  |  |
| P120 | A restored cluster gives the same answers whatever its clock says, with both events of a rival identity. | held in part | model: not with another clock | c69cb4dc |
| P121 | An import is safe to repeat, and exit code 0 means that every event is saved and `saved` plus `duplicates` is the number of rows. | held in part | model: one import | c69cb4dc |
| P122 | An invalid event stops an import with its line and field, while conflicts do not stop it, are listed by line and give exit code 1. | not checked |  |  |
| P123 | `import` takes lines, pretty-printed events and arrays of any size, plain or gzip, as Postgres and pandas write them. | not checked |  |  |
| P124 | `import` refuses ids that a float may have rounded, and times with no offset or in seconds. | not checked |  |  |
| P125 | `import` retries 503 and broken connections for 60 s a request, and 429 for ten minutes. | not checked |  |  |
| P126 | With an archive, each log node keeps at most `local_mb`, and an existing log shrinks to it by itself. | not checked |  |  |
| P127 | Moves, rollbacks, exports, the mirror and an empty node's refill read archived events as they read local ones. | not checked |  |  |
| P128 | A file leaves the disk only after its records are checked and its upload is read back whole, and nothing is deleted from the archive. | not checked |  |  |
| P129 | While the archive is down or slow, fresh writes, reads, restarts and the mirror go on. | not checked |  |  |
| P130 | A damaged or missing archived segment is read from another replica, repaired and uploaded again. | not checked |  |  |
| P131 | An archive `folder` is never created, only the configured keys are used, and a node that has archived anything refuses to start without the setting. | not checked |  |  |
| P132 | No read, export or acknowledgement comes from data that is known to be short, or not proven to be this data center's. | not checked |  |  |
| P133 | A data center whose three control nodes were down together answers 503 until it reaches the other one or is vouched for. | not checked |  |  |
| P134 | `vouch` ends that wait, and fails if the data center cannot serve for another reason. | not checked |  |  |
| P135 | A side that was vouched for on old disks stops when the link returns, the other serves on, and a refill keeps the writes that it took. | not checked |  |  |
| P136 | A data center with short or foreign data answers every call with 503 and the reason, and goes on by itself if all its newest disks are put back. | not checked |  |  |
| P137 | A group that lost two disks stays down, or its data center stops, and never goes on with a shorter history. | not checked |  |  |
| P138 | `refill` keeps every event that the other side or any log disk of the lost side holds, in each actor's order, while the other side serves and takes writes. | not checked |  |  |
| P139 | A refilled side answers nothing until all three replicas of each partition have carried their old logs over. | not checked |  |  |
| P140 | `refill` names each old log that it cannot read or place, exits with 1, and the data center waits until that is mended or an operator decides. | not checked |  |  |
| P141 | `refill` refuses a serving data center, fails if a node is silent for three minutes, and resumes when run again. | not checked |  |  |
| P142 | With `--from-stopped`, the events of both stopped sides are kept. | not checked |  |  |
| P143 | After a refill, shards start as `finished` or `idle` as the other side serves them, epochs go on from the next multiple of 10,000, and old logs stay as `before-refill-*`. | not checked |  |  |
| P144 | `--new-cluster` is refused when the other data center has a history, and without it an empty disk is never taken for a new cluster. | not checked |  |  |
| P145 | Killing, pausing, cutting off or restarting nodes never costs a right answer, and SIGKILL is as safe as SIGTERM. | held | record | 76c2b513 |
| P146 | One gateway, log, control or row node can be down in each data center with no outage, and writes resume within 1.5 s. | not checked |  |  |
| P147 | When a list node is lost, writes go on, and reads of its shards get 503 only until it has replayed the log or row copies take over. | held in part | record: one kill, with no wrong answer | 76c2b513 |
| P148 | A log, control or row node that restarts with an empty or older folder copies from its peers or replays the log, and loses nothing. | held in part | record: only empty folders | 76c2b513 |
| P149 | A group with one dead and one restarted member goes on once the dead one is started or replaced by an empty node. | not checked |  |  |
| P150 | A node refuses a folder whose label or log is another's (exit code 2) and never wipes a foreign log, while a foreign shard or index is rebuilt. | not checked |  |  |
| P151 | `nodes replace` refuses while the node answers, and nodes with the new file refuse the old machine. | not checked |  |  |
| P152 | A rebalance or drain never leaves fewer than `row_copies` copies, verifies a new copy before it serves, and costs callers nothing. | not checked |  |  |
| P153 | A dead row node can be drained, and `drain --undo` works midway. | not checked |  |  |
| P154 | `nodes restart` stops one node at a time, only while all others are ready, and skips a list node that serves shards. | not checked |  |  |
| P155 | Running nodes take over a changed cluster file within 1 s, and keep the earlier one, with a log line and an alert, if it is invalid. | not checked |  |  |
| P156 | If a hub fails, gateways use another within 1 s or make the calls themselves. | not checked |  |  |
| P157 | The changelog's steps upgrade 0.2.0 or 0.3.0 to 0.4.0 while one data center serves, and nodes of neighbouring releases work together. | not checked |  |  |
| P158 | `nodes restart` restarts list nodes of an earlier release first, and fails before any restart if one would be skipped. | not checked |  |  |
| P159 | A stopped cluster of any earlier release opens with the same answers, cursors, sessions and known identities, also after a rollback. | not checked |  |  |
| P160 | A release refuses a newer format by name, and leaves the file as it is. | not checked |  |  |
| P161 | Exports of 0.1.0 and 0.2.0, and client files of 0.2.0, still work. | not checked |  |  |
| P162 | The cluster file is written atomically, and an unknown or repeated field, a fraction or a newer `format` is refused. | not checked |  |  |
| P163 | Every call under `/v1` gets 401 without a valid token, and 403 outside the token's scope. | not checked |  |  |
| P164 | An `app` token opens nothing under `/v1/admin`, a `read` token changes nothing, and `gather=unbatched` needs the admin token. | not checked |  |  |
| P165 | A removed or retired token stops working within 1 s of copying the file, and between `rotate` and `retire` old and new both work. | not checked |  |  |
| P166 | Nodes use mutual TLS 1.3 and prove `secret` without sending it, and apps use TLS 1.2 or 1.3. | not checked |  |  |
| P167 | A peer that has not proved the secret gets 5 s and 256 bytes, and at most 2,048 such connections are kept. | not checked |  |  |
| P168 | The cluster, tokens and authority-key files and all data files have mode 0600 and data folders 0700, whatever the umask, and an edited cluster file keeps its owner. | not checked |  |  |
| P169 | Logs, URLs and process lists never hold a token or key, metrics hold no secrets or users' data, and errors quote no token or S3 message. | not checked |  |  |
| P170 | A deployed cluster file holds only hashes of tokens, and a client file holds no secret. | not checked |  |  |
| P171 | A node refuses a certificate that has ended or lacks its key or authority, at start and while it runs. | not checked |  |  |
| P172 | `tls renew` works even after certificates have ended, keeps open connections up, and leaves your own `gateway_tls` alone. | not checked |  |  |
| P173 | A made-up cursor, session or position can only move or delay its own request. | not checked |  |  |
| P174 | The systemd unit leaves a node no capabilities, and only its own folder to write. | not checked |  |  |
| P175 | Commands exit with 0 when done, 1 on failure, 2 for wrong flags or files, 3 if a data center or needed node does not answer, and 4 if `--wait` was not met. | not checked |  |  |
| P176 | `--wait` exits with 0 only once its step has happened, and Ctrl-C ends the waiting and not the move. | not checked |  |  |
| P177 | `--wait` always ends: with 4 on a failed, held, paused, stopped or redirected shard, after 30 s (`--patience`) on a dead node or lack of room, or after 20 times that with no advance. | not checked |  |  |
| P178 | If one data center does not answer in 10 s, the other still gets a `migrate` command, and the exit code is 3. | not checked |  |  |
| P179 | `local up` returns when both data centers are ready, 60 ms apart, and stops what it started if it fails or is interrupted. | not checked |  |  |
| P180 | `local down` stops every process, frozen ones too, keeps the data, and never signals a pid that now belongs to another program. | not checked |  |  |
| P181 | `local start` records the new pid before it waits up to 20 s, and prints the cause if the node exits. | not checked |  |  |
| P182 | `local partition` and `heal` cut and restore the link silently, and return once that is in effect. | not checked |  |  |
| P183 | `D/cluster.json` stays current, with 2 gateways, 3 log, 3 control, 3 row nodes and 1 list node a side, and `list` never shares a process with `row`. | not checked |  |  |
| P184 | `demo` loads, moves under traffic, rolls back, moves again and checks, from a checkout that builds itself or from the release archive. | not checked |  |  |
| P185 | `deploy` keeps an existing file unless `--force` is given, and `node` exits with 0 on SIGTERM. | not checked |  |  |
| P186 | `/healthz` is 200 while the process runs, and `/readyz` is 200 only with control answering, a fresh cut, a live copy of each shard and every partition heard from, else 503 with the reason. | not checked |  |  |
| P187 | The status gives each shard's `serving`, `epoch`, `state` and `goal`, and a shard that waits says why in `detail`. | not checked |  |  |
| P188 | `migrate status` exits with 3 and says that its status is old if control has been silent for over 10 s. | not checked |  |  |
| P189 | `migrate plan` changes nothing, and gives the move's time, its peaks of disk and memory, and when the list store is full. | not checked |  |  |
| P190 | The audit trail keeps the last 1,000 commands, each with its time, token name, sender, flags and the shards that it changed. | not checked |  |  |
| P191 | Admin calls with `?dc=` are relayed to the other data center, or get 503. | not checked |  |  |
| P192 | Each listed metric exists with its stated meaning, and an alert fires for slow pages, failing calls, a short or leaderless group, differing copies, late events and a lost data center. | not checked |  |  |
| P193 | The list store's alerts fire at 85% and 100%, both for serving copies and for the copies that a rollback needs. | not checked |  |  |
| P194 | The live page is red for failing calls, a p99 over 30 ms, late events, a mismatch, a stuck or unserved shard or a full list store, and green only when nothing is wrong. | not checked |  |  |
| P195 | A button on the live page sends only the shards that it named, leaves out any that changed since the click, and Start leaves held shards alone. | not checked |  |  |
| P196 | The live page keeps its token in that tab and out of URLs, and sends no command to a side that is cut off. | not checked |  |  |
| P197 | A read that took 10 ms or more has a `Server-Timing` header whose stages add up to the whole. | not checked |  |  |
