# Recorded fault runs of 0.9.1

An independent test, by a model, recorded clients on real processes at f9e4edaf, and judged each record with a checker that shares no code with the project. It found no broken promise.

| seed | what happened | events |
| --- | --- | --- |
| 910441 | a move, drains, purges, views and a second move were asked for, among the usual faults | 13,636 |
| 910442 | emptied disks and clean stops | 8,160 |
| 910443 | a refill with unmirrored events | 6,001 |

Each run lasted only 75 to 100 s. None put an old disk back, or drew `abandon`, so only the fault scripts cover those.
