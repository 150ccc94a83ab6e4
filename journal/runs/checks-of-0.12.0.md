# Outside checks of release 0.12.0

A model that wrote none of this release's code read many of its changes, and ran the unchanged programs as separate processes on four cores. The load and the checker share no code with the project, and are not in this repository.
**No run under load lost an acknowledged event or gave a wrong answer.** Three bugs of 0.11.0's spare list copies showed, and all are fixed. One of them let a copy serve that had been damaged on purpose.

A second model [repeated the check near the release's last code](#the-last-check), on f52a8eb3, with the same result. Only [a fix of watched counters](../bugs/watched-counters-lack-own-writes.md) came later, and the simulation checked that.

Each line is one run. The seeds choose the faults and the events, but threads and timing differ between runs. [The changed tests](../changed-tests.md#release-0120) were judged separately.

## The load and the checker

The load sends every kind of event and read, with sessions, refreshes, retries to either side, exports, three readers of the stream and two watchers. The data centers are 60 ms apart. The checker judges each answer against the promises.

- Four closed groups of users at a time send mutes, blocks, comments, replies, hides and unhides. One thread drives each group, so a read with a session has one right answer, which a plain model computes. A read without one must fit that state or a recent one.
  Half of the groups have a prolific author, and in some runs one has a shared row. In the last four runs, some posts are hidden between two pages of a refresh.
- The checker saw a lost comment, a wrong number of comments, a wrong status and a repeat in a refresh that were planted in a record. It left up to three of a run's thousands of group reads undecided.
- Each node has an ext4 file system of its own, which a power cut shuts down without a flush. A disk fault makes syncs, writes, reads or renames fail or wait.
- After each purge, all files were searched for deleted texts. This search does not unpack the row files, so it proves nothing about them.

The events in the tables do not count the closed groups, or the further volume that some runs had.

## What was left of 0.11.0

These ran on e0206a83.

| seed | what happened meanwhile | events | result |
| --- | --- | --- | --- |
| 1201 | Three zones and an archive. Power cuts of a zone and of a side, and failing syncs | 7,542 | passed. The closed groups did not run, by a bug in the load |
| 1202 | Two small list nodes fill up, drop their spares and overflow, while they are killed and frozen | 24,894 | no wrong answer, but find 1. The last rollback waited for memory, as the manual says |
| 1203 | Failing, slow and full disks under leaders, with power cuts and partitions, beside moves and purges | 21,111 | passed |
| 1204 | Zones, hubs and an archive. Zones are cut off and lost with their disks, and every node loses power | 18,482 | passed. The last purge asked for `archive claim`, as it should |
| 1205 | Moves on one machine, while row nodes are killed, frozen, and lose power or their disks | 28,665 | passed |

## The new code

A "merge" is a trial merge of changes that had not all landed.

| commit | seed | what happened meanwhile | events | result |
| --- | --- | --- | --- | --- |
| a merge | 1206 | A crash beside a dead replica | 2,243 | The run's own script failed to put a disk back, and left a side down. No wrong answer |
| a merge | 1207 | Leaders are killed, frozen, cut off and get slow disks | 13,877 | passed |
| a merge | 1208 | Comments and takedowns, with kills, moves, purges and new views | 16,159 | no wrong answer, but see the 410 below |
| a merge | 1209 | Seven crashes beside a replica that is away, with kept, old and empty disks | 15,060 | passed |
| a merge | 1210 | Nine moves on two teams of row nodes, which are frozen, killed and cut off | 9,285 | passed |
| a merge | 1211 | A rolling upgrade from 0.11.0, with frozen and killed leaders | 18,464 | passed. The upgrade ended only just before the load did |
| a merge | 1212 | Feeds without tags and tiny hot sets. Three power cuts of a side | 15,716 | passed |
| 4a3eeacb | 1213 | Six moves of about 100 MB on two teams, each with a row node that hardly runs | 10,780 | passed. The run did not record whether a relay used its disk |
| 4a3eeacb | 1214 | Power cuts of leaders, an old disk and partitions, beside moves, purges and new views | 22,647 | passed |
| 4a3eeacb | 1215 | Three refills | 6,207 | passed |
| 4a3eeacb | 1216 | A second move, with partitions and pauses | 13,885 | passed |
| 6c917a26 | 1217 | A side is abandoned and refilled three times | 4,764 | passed |
| 6c917a26 | 1218 | Floods of readers who hang up, killed list nodes and power cuts | 16,088 | passed |
| 6c917a26 | 1219 | A rolling upgrade from 0.10.0, and then comments and takedowns | 18,615 | passed |
| 1d262800 | 1222 | Failing disks and kills of leaders, a power cut of a side and an emptied disk, beside moves and purges | 10,654 | passed |
| 1d262800 | 1221 | Five times, a replica crashes onto an old disk while a second is away. That one returns as the third goes | 9,230 | passed. Each time, that side was unready until all three were back |
| e0a46241 | 1220 | Two refills with unmirrored events, many of which both sides had saved | 3,418 | passed |
| e0a46241 | 1224 | Kills, power cuts, a flood and cuts inside a side, beside moves and purges | 15,233 | passed |

In the last four runs, no call got 429 or 503 and no read took over a second, except in a fault or just after it. Four earlier runs had from 1 to 14 such slow reads, on their four busy cores.

### Where the checker was wrong at first

Eight runs first failed for the reasons below. In each case the checker was corrected, and the same record was judged again.

| runs | the complaint | why it was wrong |
| --- | --- | --- |
| 1202, 1203 | A stream lacked its last events | The check came before the reader's last pages, which had them |
| 1208 | A refresh got 410 on a later page | A stranger's post was hidden while posts were deleted. [The design](../takedowns.md#refreshes) allows that reload. aaf8ad03 has since made such reloads rarer |
| 1211, 1219 | New events and reads got 400 or 404 | Those gateways still ran the old release |
| 1212 | A busy feed's refresh got 410 | The checker had counted time in which a side was down toward the 150 s of a `top` |
| 1217 | A session lacked its writes | It had just got its 409, and had started over |
| 1218 | An idle shard had row copies | A rollback now keeps them for a list copy that has yet to be compared |

## Finds

All three are in 0.11.0. Each showed at least twice, and its script passes without the trigger.

| | what happened | script | fix |
| --- | --- | --- | --- |
| 1 | With two list nodes, `deploy` promised spare copies but let only one node hold the content. Its death failed every read that missed the hot set | `one_of_two_list_nodes_has_no_spare` | d5c0a60f |
| 2 | A wrong spare missed the move's verification. A rollback then freed the row copies without comparing it, and it served wrong pages where the row store's had been right | `rollback_lets_an_uncompared_spare_serve` | 088fe6ce |
| 3 | A list copy that failed its verification barred its sound spare too, so the shard gave 503 while the faulty node was silent | `barred_list_copy_bars_its_sound_spare` | 2bacfbd9 |

These checks did not run the three scripts again after the fixes.

## Fault scripts that CI does not run

| build | result |
| --- | --- |
| 0.11.0 | 21 passed, on verification, the move, the stores, the replicas and old disks. `survey_erases_sound_row_copies` and `running_nodes_keep_a_fork_of_equal_length` need more than the seven minutes that each got, and were cut off. One more was cut off by the end of the series |
| a merge with the restart proof and the new formats | Eight passed, on receipts, replaced machines, old disks, rebuilt copies and a rebalance |

None needed mending. Most of the other scripts have still not run on the last three releases.

## The last check

Another model that wrote none of the code extended the load and the checker. The closed groups now also send rivals to both sides at once, such as a comment against a post, or a hide against an unhide.
There are readers of the stream with `types` and `part`, and batches that go out twice at once. Watchers' delays, stand-ins, and calls beside a lost zone or list node now count toward the verdict.

A second script builds feeds and lists of thousands of entries, with odd ids and times. After each step of a move, a purge and a rollback, it compares some of them whole with a plain model.

67 kinds of error were planted in clean records, one of each kind, and the checker saw them all. The second script had no planted error.

### The runs on f52a8eb3

Each had four cores for both data centers and the load, and a fresh seed. All ended with reads of both stores.

| seed | what happened meanwhile | events | result |
| --- | --- | --- | --- |
| 1321 | Moves and purges, with five kills of log, control and row nodes, and leaders that stutter | 9,560 | passed, with 27 slow reads |
| 1322 | Moves and purges, with four power cuts of a side, one of them in a partition | 5,492 | passed |
| 1323 | Three zones, hubs and an archive. Two zones are lost with their disks, one after the other, beside purges | 6,083 | passed |
| 1324 | List nodes with spares are killed and frozen, beside purges | 4,629 | passed |
| 1325 | The second script, with many takedowns | 42,162 | Nine of its ten comparisons ran before its time was up, and passed. No copy was dropped |
| 1326 | A side loses two log disks in a partition, and is refilled beside a move | 3,154 | passed |

### The promises

The words are those of the project's brief, [the guarantees](../../docs/guarantees.md) and the manual. "Held" means that no answer in these six runs on f52a8eb3 broke the promise.

| promise | result |
| --- | --- |
| "No saved event is lost to crashes, pauses or restarts." | Held, also through power cuts that drop unsynced writes |
| "Every saved event counts exactly once in every counter, including across replay, cutover and rollback. Counters never go backward." | Held |
| "Each feed is ordered by event time with ties broken by event ID. No entry is missing, duplicated or resurrected after deletion, whichever store serves it." | Held |
| "An author reads their own saved writes immediately." | Held |
| "Others in either data center see them within 3 seconds while the data centers are connected." | Held. No answer had `Feedshift-Behind` outside a fault and the 10 s after it |
| "During a partition, cross-center visibility may be delayed but never reordered." | Held |
| "Migration never refuses writes." | Held. No call got 429 or 503 outside a fault and the 3 s after its nodes were ready |
| "Only a shard in the middle of its cutover may delay reads, for at most 1 second." | **Not shown in run 1321.** From 4 to 16 s after two killed nodes were ready again, 27 reads took 1.0 to 1.6 s. All had a session, which may wait for the other side's events. The other runs had no such read outside a fault |
| "feed reads stay under 30 ms at p99" | Not checked here. See [the performance](../../docs/performance.md) |
| "Other content for a saved (`actor`, `id`) gets 409 and changes nothing." | Held, and rivals that both sides accepted gave the documented winner |
| "A chain of refreshes shows, once, every post that enters the feed within two minutes of its `time`." | Held |
| "A page is full unless the feed ends, and `next` is null at the end." | Held |
| "A read includes all that an earlier, finished read included, through any gateway." | Held |
| "A page's entries, texts and counters come from one state, as do batched counters." | Held |
| "A request with the latest `Feedshift-Session` gets own writes and never backward in either data center." | Held |
| "One epoch of a shard has one store, and a gateway never returns to an older epoch." | Held |
| "No stand-in answers for a shard that is held, paused, stopped or rolled back." | Held, for the 70 pages that came from one |
| "An export holds, once each, all events that were acknowledged before it began, or it fails." | Held |
| "An invalid request gets 400 and saves nothing." | Held |
| "Answers depend only on the set of saved events." | Held |
| "Writes no longer get 503 when a log partition changes its leader." | Held for the batches that test it, and their `saved` added up. Writes did get 503 while a group had no majority |
| The stream "gives every saved event that matches", and "only events that every reader in that data center can see". "Within one data center, each event comes once." | Held, for five readers in each run |
| A watcher gets another event "within a second of any change" | Held outside faults. The slowest came 0.86 s after a reader had seen the change |
| With mutes and blocks, "Pages and lists stay full, and the viewer sees their own mutes and blocks at once." | Held, with every row of [the table](../../docs/moderation.md#mutes-and-blocks) |
| For comments, "a viewer sees their own comments, edits and deletes at once" | Held, and so did the lists, the numbers and the statuses |
| A hidden post is in no page or list. "After an `unhide` it is back in its place, with any edits that it has had meanwhile." | Held |
| With spare list copies, "a dead one fails no read" | Held for 1,190 calls |
| Of three zones, "the loss of any one loses no saved event. After a few seconds it also fails no call that the row store serves" | Held for 1,609 calls, from 5 s after each loss on |
| A purge "exits with 0 only when every log node and store node has reported that its files are free of those texts" | Held for 13 purges, in the logs and the archive. The search does not unpack row files |

### The runs before them

| commit | seed | what happened meanwhile | events | result |
| --- | --- | --- | --- | --- |
| 62c9261c | 1301 | Leaders stutter, freeze, are cut off and get failing disks | 14,858 | passed, with 9 slow reads |
| 62c9261c | 1302 | The second script, from 0.11.0 on, and then an export and an import | 29,295 | no wrong answer, but two sound copies were dropped |
| 62c9261c | 1303 | List nodes with spares are killed and frozen, also while verified shards wait | 9,330 | passed |
| 62c9261c | 1304 | Zones lose power or their disks, or are cut off | 6,634 | One call failed, on a connection that the load had kept to a gateway's earlier process. The load now drops those. No wrong answer |
| 62c9261c | 1305 | Two refills with an archive, beside moves and purges | 5,472 | passed |
| 7671aae0 | 1306 | Log seats move while replicas crash, one of them onto an empty disk | 8,922 | passed |
| 7671aae0 | 1313 | The second script, with many takedowns | 44,817 | passed |
| 7671aae0 | 1314 | Outages of all control nodes, and partitions | 11,604 | passed. The other side refused no plain read |
| 7671aae0 | 1315 | A rolling upgrade from 0.11.0, with leaders that stutter | 9,492 | passed |
| 1f9fd341 | 1316 | The same from 0.9.3 | 9,724 | passed |
| 1f9fd341 | 1317 | A second move, with stalling log disks and partitions | 9,918 | passed |

**The checks missed a bug that they had set off.** Run 1302, and a like run with `close`, made row nodes [drop five sound copies](../bugs/a-cursor-makes-a-sound-copy-look-damaged.md). No answer was wrong, so both passed, and a property test found the bug.
Both checkers now also search the nodes' logs for dropped copies, in runs without disk faults. Runs 1313 and 1325 have the fix, and dropped none.

**One find kept [`close`](../closing-accounts.md) out of the release.** Two runs with 27 small closes gave no wrong answer. But closing an account with 200,000 posts failed other users' reads for seconds in three runs of three, and once ended a node with a heap of 440 MB.
With 50,000 posts one call failed, and with 20,000 or none, no call did.

## Not tried

- An overflow of the list store, and an abandoned side, with the last code.
- A restart proof beside a replaced machine, under load.
- A wrong copy beside a stand-in, and a wrong block filter or count of takedowns, which no digest covers.
- A relay's use of its disk and a log node's declined chunks, which no run recorded, and hand-overs for a starved host.
- A partition of a whole minute, and any load near the full rates.
