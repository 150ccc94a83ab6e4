# The fault runs of 0.9.3

## The scripts

**All of `faults/` has still not run on one commit.** Each script below had four cores of its own.

On 0.9.2, 154 scripts from outside the day's share ran, first those whose names speak of the archive, restores, upgrades, erasure and refills. All passed but `clients_count_new_events_as_duplicates`, whose trigger a fast machine never reached. [Its set-up was mended](../changed-tests.md#release-093).

About 45 more ran on two commits between the releases. Two failed:

- `upgraded_copy_erases_the_originals_posts` showed [a false alarm](../bugs/one-node-of-a-copy-overrules-the-refused-ones.md) that a later fix had brought. That is fixed.
- `generated_java_client_cannot_steer` asked for a Maven plugin that was not at hand, and scripts have no network. It now names the one that the system tests fetch.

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

Of the 19, three are open: two ways in which [control's old disks reorder events](../bugs/controls-old-disks-reorder-events-abroad.md), and [a second 409](../bugs/one-users-note-gives-another-a-second-409.md). Two ended when their cause was [taken back](../bugs/purge-leaves-a-short-text.md).

No independent test ran these fixes: the replaced data center, the repair of records, erasure's pace, the refresh's clocks, `abandon`'s wait, the order of a refill's steps, the second cutover, live posts, gzip input, the alerts, deleted files, and those for the last four tests' own finds.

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
