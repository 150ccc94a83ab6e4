# Which fault scripts CI runs

Current.

Up to 0.6.1, CI ran none of the 193 scripts of fixed bugs. It ran five minutes of the open bugs' scripts and ignored their outcome. Several fixes have no other test,
and the rewrites of the read path, the log's appends and the row store could bring any of them back. All scripts together take about an hour on 32 cores, and CI should stay under 35 minutes.

| option | verdict |
| --- | --- |
| A random share on each run | A failure would not repeat, and a rerun would hide it |
| A share by the commit's hash or number | The commit that fixes a failure would run other scripts |
| As many as fit into a time limit | Tried first. A script that hangs, or is left out, counted as passed, and the same ones were always last |
| **One of six shares, by a hash of the script's name and the day of the last commit** | Chosen. A share has 28 to 37 scripts, and a new script moves no other |

The cost is that a bug can come back for up to five days unseen, or longer if some days have no commit. So all scripts run before a release.
