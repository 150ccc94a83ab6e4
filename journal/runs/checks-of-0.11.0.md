# Outside checks of release 0.11.0

A model that wrote none of this release's code read most of its changes, and ran the unchanged programs as separate processes on four cores. The load and the checker share no code with the project, and are not in this repository.
**No run lost an acknowledged event or gave a wrong answer.** Two bugs showed, and both are fixed. The last three runs were on 03de36d6, which had all of the release's product code when this was written.

Each line is one run. The seeds choose the faults and the events, but threads and timing differ between runs. [The changed tests](../changed-tests.md#release-0110) were judged separately.

## Faults under load

The load sends every kind of event and read, with sessions, refreshes, retries to either side and exports. The data centers are 60 ms apart. The checker judges each answer against the promises. For this release it gained these parts:

- Six readers of the stream, with pages as short as one event. Two change sides at random, and two share the actors. The checker requires every event, once and in its actor's order. It saw a lost, a repeated and a reordered event that were planted in a record.
- Four watchers, whose events are judged as reads. A wrong count that was planted showed.
- Three closed groups of users, with mutes and blocks. One thread drives each group, so every page, list and refresh has one right answer, with or without a session.
- Power cuts. Each node has an ext4 file system of its own, which is shut down without a flush, after its syncs were slowed by up to 1.5 s.

| commit | seed | what happened meanwhile | events | result |
| --- | --- | --- | --- | --- |
| 818f91f2 | 1103 | Power cuts of a leader and of a side, kills and partitions, beside moves, purges and new views | 11,578 | passed |
| 6784c70a | 1104 | Spare list copies. Four power cuts of a leader, slow syncs and kills, beside moves and purges | 21,078 | passed |
| 6784c70a | 1105 | Moves of 130 MB on one machine, so that the third copy followed the cutover, with kills, pauses and an emptied disk | 11,313 | passed |
| e80842d9 | 1106 | A rolling upgrade from 0.10.0 | 13,597 | No wrong answer, but the run called the cluster stuck. The load's own script had restarted nodes without waiting for them. It now waits |
| e80842d9 | 1107 | Moves beside six busy loops on the four cores, with no fault | 8,874 | passed. One write of 8,226 calls got 503, at a change of leader |
| b02412ee | 1108 | Mutes and blocks, with kills, cuts and an old index of identities | 18,636 | no wrong answer, but find 1 |
| b02412ee | 1109 | A rolling upgrade from 0.10.0, and then mutes and blocks | 22,277 | no wrong answer, but find 1 |
| 29138b03 | 1110 | The load of seed 1108, with kills, pauses, slow syncs and a power cut | 16,539 | passed |
| 29138b03 | 1111 | A second move, three refills and pauses | 6,630 | passed |
| b8af8d0f | 1112 | Kills while the nodes disagreed about `list_copies`, and two authors gained a shared row | 52,931 | passed |
| 03de36d6 | 1113 | A rolling upgrade from 0.10.0 in random order, with kills of leaders, slow syncs and cuts, beside moves and purges | 24,287 | passed |
| 03de36d6 | 1114 | Spare list copies. Power cuts of nodes and of a side, kills, cuts and an emptied disk, beside moves, purges and new views | 14,633 | passed |
| 03de36d6 | 1115 | Moves of 130 MB on one machine, with kills, pauses and three emptied disks. No status showed a copy that trailed a cutover | 8,463 | passed |

The events do not count the closed groups, or the further volume that some runs had. In the last three runs no call got 429 or 503, and no read took over a second, except in a fault or just after it. Stand-ins gave 36 of their pages.
After each purge, all files were searched for deleted texts. Only the last search of a run unpacked the row files.

## Single trials

| commit | trial | result |
| --- | --- | --- |
| e80842d9, b8af8d0f | Up to 78,000 events with extreme ids and times, and with texts of every length and odd bytes, go through a move, a purge and restarts. Pages from the row store are compared with a plain model | All were right, with either code of texts |
| 29138b03 | Mutes and blocks meet shared rows and references, on split shards. Over 300 users have one block each, so that a mark missing from the unverified filter would show | All pages were right on the list store, after a move with a killed row node, after an emptied disk and after a rollback |
| 29138b03 | Eleven positions in the stream are tried after a side is lost, abandoned and refilled, and after both are restored | Just those whose events were lost got 409. The others went on with no gap and no repeat |
| b8af8d0f | One gateway has, in turn, 60 searches of the whole stream, 60 readers of it, 400 readers that have stopped, 800 watchers that do not read, and 100 readers behind 60,000 blocked users | No other call failed, and the slowest took 40 ms. Of those last readers' own calls, 7 of 2,650 succeeded. One such reader alone was always served |

## Finds

| | what happened | since |
| --- | --- | --- |
| 1 | Once a cluster had a mute or a block, a move ended its list nodes. The digest that begins ahead of its cut did not know the new tables. Two changes that were each right had met in a merge | The simulation showed it too. Fixed in 29138b03 |
| 2 | Behind the shipped nginx file, a quiet call for the stream got 504 after 10 s, and a watcher was cut off after 5 s. nginx counted each as a failed gateway. It showed in two runs of two, and not behind HAProxy | Fixed in e92e3e31. `shipped_nginx_cuts_off_quiet_streams` passes on 03de36d6 |

## What was left of 0.10.0

These ran on 9460e999, and found no bug.

| check | result |
| --- | --- |
| The load with seed 1101: kills, pauses and cuts, beside moves, purges, new views and an archive in a folder | It passed, with 18,759 events |
| The load with seed 1102: a refill, an emptied disk and kills, beside purges. The archive was a stand-in for S3 that refused or lost the answer to a quarter of all uploads | It passed, with 21,540 events. The bucket was searched too |
| A list node at 177% of its room is killed and started three times, the last two with only 505 and 350 MiB of disk left | All 100 sampled pages were right each time, and after a move |
| Six of the batchers' fault scripts that CI does not run | They passed. Three more were cut off by the run's time limit, or never began |

**Needless 409s.** Tokens of 0.9.3 and 0.10.0 that had lost nothing were tried on both sides after an upgrade, a cold backup, its restore, and a refill of each side.
Only a token of 0.9.3 whose last read was on the refilled side got 409, and the token in that answer worked. That is [the rule for older tokens](../home-eras.md#older-tokens), which the manual had lacked.
The earlier run tried the same tokens again and again, so this rule can explain its 91. Its record cannot show that it explains them all.

**The new scripts on 0.9.3.** Six of the nine for imports, erasure and the archive fail there, as they should. The other three show no fault of that release:

| script | on 0.9.3 |
| --- | --- |
| `new_cluster_from_an_export_keeps_old_short_texts` | It passes. It guards a procedure that already worked |
| `pandas_recipe_drops_texts` | Its set-up fails, since that release's recipe does not run on this pandas, 1.5.3. A later run with pandas 3.0.6 failed five of its six checks on 0.9.3, and none on 0.11.0 |
| `drill_on_the_earlier_release_erases_the_upgraded_originals_posts` | It needs `archive claim`. Without that step, the drill erased nothing |

## Not tried

- A copy that is wrong beside a spare or a stand-in, and a spare that is dropped for lack of memory while its partner is dead.
- Syncs that fail. They were only slowed.
- A rolling upgrade from 0.9.3, zones, hubs, an archive or an overflow with this release's code.
- The gateways' weights. The load picks its gateways at random.
- Relays and idle threads at a real size, and the daily verification with clocks that run ahead.
