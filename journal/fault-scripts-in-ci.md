# Which fault scripts CI runs

Current. The first sections describe the rotation that CI had from 0.7.0 to 0.9.3.

Up to 0.6.1, CI ran none of the 193 scripts of fixed bugs. It ran five minutes of the open bugs' scripts and ignored their outcome. Several fixes have no other test,
and the rewrites of the read path, the log's appends and the row store could bring any of them back. All scripts together take about an hour on 32 cores, and CI should stay under 35 minutes.

| option | verdict |
| --- | --- |
| A random share on each run | A failure would not repeat, and a rerun would hide it |
| A share by the commit's hash or number | The commit that fixes a failure would run other scripts |
| As many as fit into a time limit | Tried first. A script that hangs, or is left out, counted as passed, and the same ones were always last |
| **One of six shares, by a hash of the script's name and the day of the last commit** | Chosen then. A share has 28 to 37 scripts, and a new script moves no other |

The cost is that a bug can come back for up to five days unseen, or longer if some days have no commit. So all scripts run before a release.

## What the first runs found

About 65 scripts ran for release 0.7.0. The day's share takes 10 minutes.

| script | outcome |
| --- | --- |
| `running_nodes_keep_a_fork_of_equal_length` | Its set-up no longer worked, on 0.6.1 either. [It was mended](changed-tests.md#release-070), and still depends on a race |
| `deletes_stall_a_full_list_store` | It failed in all three runs, one of them on a quiet machine, and in the one run of 0.6.1, on an overloaded one. It is an open bug again, and its cause has not been sought |
| `burst_collapses_a_narrow_link` | It failed on an overloaded machine, with 5 of 173 reads behind, and passed on a quiet one. Its burst takes 2.4 s to cross the link, so it has little room under the 3 s |

## A fixed set, from 0.10.0 on

With 411 scripts, a day's share had 59 to 81. So the same code could pass on one day and fail on the next, and no script had been seen to be steady before it could refuse a change.
In the last sweep of 0.9.3, four of 341 failed and then passed unchanged. At one to four in 341, a share fails by chance in 18% to 55% of runs.

| option | verdict |
| --- | --- |
| Repeat a script that fails | No. An unsteady test had just found a real race |
| Run all of them | About two hours on 32 cores |
| **A fixed set of a share's size, in `faults/ci.txt`** | Chosen. It has the scripts whose bugs lost data or gave wrong answers, from nearly every topic |

The other scripts now run only when someone touches their topic, and before a release.

The tests of open bugs used assumptions, so a mended bug passed unnoticed and could return as a skip. They now use `@ExpectedToFail`. That alone would also excuse a broken set-up, so it expects the one class `KnownIssue`.
