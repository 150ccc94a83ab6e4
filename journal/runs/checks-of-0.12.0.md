# Outside checks of release 0.12.0

A model that wrote none of this release's code read many of its changes, and ran the unchanged programs as separate processes on four cores. The load and the checker share no code with the project, and are not in this repository.
**No run under load lost an acknowledged event or gave a wrong answer.** Three bugs of 0.11.0's spare list copies showed, and all are fixed. One of them let a copy serve that had been damaged on purpose.

The last two runs were on e0a46241. One change of product code came after them, and was only read: 59fe5fd1, which lets a backlog have more entries in flight.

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

## Not tried

- `close`, which this release does not have.
- A rolling upgrade from 0.9.3, and one from 0.11.0 on the release's last code.
- Zones, hubs, an archive, an overflow and moved log seats with this release's code.
- A restart proof beside a replaced machine or a moving seat, under load.
- Rival comments and takedowns, which both sides accept under one identity.
- A wrong copy beside a stand-in, and a wrong block filter or count of takedowns, which no digest covers.
- Relays at a real size, idle threads, and hand-overs for a starved host.
