# Logs that went back behind a paused control hid a session's loss

## Found by

An independent test of the sessions, by a model, gave the lead. A script then showed it on real processes.

## How it showed

Control had machines of its own, as it has from 16 machines on. It was paused, and the other data center was down. A session posted, and all three log disks were put back to a copy from before that.
Control ran on, and the log used the position again. The session got 200 without its post.

## Cause

Only a restart of all of control began an era. A control that kept running was trusted to notice a short log, but the log acknowledges a write before control hears of it.

## Fix

A log replica that starts asks its two peers whether either has kept running. If none has, and it becomes the leader, its report has control begin an era, and it saves nothing until its length is on record.
One era serves all partitions that restart together. The report names the replica's start by a random number, so a repeated report begins no second era.

| design not built | why not |
| --- | --- |
| an era for each restarted leader | a rolling restart would use several of the list's 1,024 places for each partition |
| let control infer it from the reports | a paused control reads old reports late, and would take them for a sign of life |
| no new era if the length is the one that the last era kept | a copy from just after that era has this very length |

It costs one call between log replicas and an optional last field in the report. A new cluster begins a second era at once. After a restart of a whole log group, the first write waits for a commit of control.
The log nodes and control's leader must both be of 0.6.1.

## Test

`SessionErasTest.logsThatGoBackAloneHideNoLoss` gets 200 without the fix. `logsThatRestartSpoilNoSessionAndBeginAnEraOnlyTogether` counts the eras.
`faults/sessions/logs_put_back_behind_a_paused_control_hide_a_sessions_loss.py` passes.

`OldLogsTest.theEmptyLogOfARefusedNewStartHoldsNothingUp` was changed. Its set-up waited for the third replica's first entry, but one replica usually stays out of a refused group, and the new calls changed which.
It now harms whichever replica has the entry. Its seed, limits and checks are the same.
