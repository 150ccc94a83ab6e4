# The fault runs of 0.9.3

## The scripts

**Every script has run on a commit from c16f491e on, but not all on one commit.** The last change of code is 8e299293.

### Before c16f491e

Each of these had four cores of its own.

On 0.9.2, 154 scripts from outside the day's share ran, first those whose names speak of the archive, restores, upgrades, erasure and refills. All passed but `clients_count_new_events_as_duplicates`, whose trigger a fast machine never reached. [Its set-up was mended](../changed-tests.md#release-093).

About 45 more ran on two commits between the releases. Two failed:

- `upgraded_copy_erases_the_originals_posts` showed [a false alarm](../bugs/one-node-of-a-copy-overrules-the-refused-ones.md) that a later fix had brought. That is fixed.
- `generated_java_client_cannot_steer` asked for a Maven plugin that was not at hand, and scripts have no network. It now names the one that the system tests fetch.

### From c16f491e on

The scripts outside CI's share for 9 January ran once each, on the newest build of the moment. That share is left to CI, which runs it on the release.

Of the 411 scripts, 59 are in that share and 11 show open bugs. Each of the other 341 last passed on this commit:

| c16f491e | 9ba59a97 | 46a34783 | 8a87da3f | a1aa5e62 | 8e299293 |
| --- | --- | --- | --- | --- | --- |
| 72 | 50 | 55 | 7 | 79 | 78 |

Five did not pass at first:

| script | what happened | what followed |
| --- | --- | --- |
| `archive_down_blind_to_failed_uploads` | failed, in three runs of three | The unreleased fixes had caused [a bug](../bugs/unlistable-archive-raises-no-alarm.md), which is fixed |
| `refill_hangs_on_a_bad_sector_of_the_survivors_leader` | its set-up failed: after 60 s, the east lacked the events or its preferred leader did not lead | **The cause is unknown.** Four more set-ups worked within a second, and one whole run passed |
| `short_cut_of_a_narrow_link_never_heals` | 2 of 106 reads were behind | It passed three runs of three, as did 0.9.2 |
| `many_partitions_end_a_log_node_that_returns` | writes stalled | It passed once, in 240 s. Release 0.9.2 took 146 s |
| `many_partitions_end_log_nodes` | was stopped after 717 s | It passed once, in 143 s |

The last three ran in 13 minutes in which, by mistake, two clusters shared each of three sets of four cores. That is the likely cause, but the cores of only the last were seen to be shared.

Of the 11 scripts of open bugs, nine failed as expected. `controls_old_disks_show_partitions_one_by_one` and `refill_stalls_the_survivor` passed, and stay open, since nothing has mended them.

## Independent tests

Seven tests, each by a model that wrote none of the code, read the changes and ran real processes. They found 19 bugs, and the unreleased fixes had caused seven of those.

| part | code | finds | what held |
| --- | --- | --- | --- |
| the core | 0.9.2 | 2 | five recorded runs with moves and rollbacks, and hot sets that were off or tiny: general faults, control's disks, disk errors, old disks beside rebalances and views, and a heavier load; a join with kills |
| the clients and `import` | 0.9.2 | 4 | 200 s of sessions, batchers and refreshes under faults; 2,333 answers against `openapi.json` |
| the operator's tools | 0.9.2 | 4 | on S3 and under load: an upgrade from 0.9.0, a live backup, a replaced machine, refills, a join and purges |
| pairing and the archive's claims | the fixes | 3 | refills and `abandon` beside 0.9.2, and kills during a refill, with no sustained load |
| the stores | the fixes | 2 | a move and a purge after a rollback beside dead row nodes. It ran little else |
| erasure and refreshes | the fixes | 2 | refresh chains through an upgrade from 0.9.0; a real log machine of 0.9.0 was kept out |
| batchers, nginx, purges and totals | the fixes | 2 | a purge beside a refill with a cut link; a move with `graph` under pauses and kills |

The test of the core marked 83 of 317 listed promises as checked.

Of the 19, two are open: the ways in which [control's old disks reorder events](../bugs/controls-old-disks-reorder-events-abroad.md). Two ended when their cause was [taken back](../bugs/purge-leaves-a-short-text.md).

Six more tests followed from c16f491e on, and found 13 bugs. [The first three](promises-of-0.9.3.md) found nine. Those of the later fixes found [a claim that carries over](../bugs/claim-on-a-mount-point-carries-over.md), and three faults that the bar on a list copy had brought.
Of the 13, [one](../bugs/chain-from-before-the-upgrade-keeps-the-public-hash.md) is open, and three are fixed only in part: that claim, cut gzip files, and the deletion of claims.

No independent test ran these fixes: the replaced data center, the repair of records, erasure's pace, the refresh's clocks, live posts, the alerts, deleted files, the Java client's marked tokens, the last changes to gzip input and nginx, and the rest of a paused takeover.

## The benchmark under all faults

`bench --scale box --faults all --seed 73519` ran once at c16f491e, for 978 s, on one otherwise idle machine with 32 cores. None of its 12,962,866 answers was wrong. The move took 69.2 s, and slowed acknowledgements by 4.3 times.

14,679 calls failed, all in the east, and each in a node's fault or its recovery:

| the node | frozen | killed |
| --- | --- | --- |
| a gateway | 2 reads and 105 writes | 62 writes |
| a log node | none | 16 writes |
| a control node | 12 writes | 13 writes |
| a row node | none | none |
| the only list node | 6,267 reads in 11 s | 8,202 reads in 22 s |

No call failed while a node was starved, nor in the minute's partition and its catch-up of 1.5 s.
