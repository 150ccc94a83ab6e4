# The fault runs of 0.9.2

## The scripts

**All of `faults/` has not run on one commit.** Of the 283 scripts outside CI's share of the day, 112 ran on 0.9.1, on a machine with a load of up to 430 on 32 cores. Nine failed there:

- `full_log_node_takes_the_lead_back_and_fails_writes`, which led to [a fix](../bugs/flawed-leader-waits-out-its-patience.md).
- `background_tabs_starve_the_live_page`, `deletes_kill_list_nodes`, `ended_cross_signature_stops_gateways`, `finish_forgets_accepted_latency`, `heavy_live_writes_in_a_partition_fail_reads_abroad`,
  `limit_prolongs_a_lost_list_copys_outage`, `limit_starves_serving_shards` and `log_nodes_are_added_and_drained`, each on a limit of time.
  These eight passed their one run on 928984bf, with four cores of their own.

On 928984bf, the 53 scripts of the day's share passed, and so did `chaos --seed 770413 --minutes 1.5` on eight cores.

## Independent tests

Six tests, each by a model that wrote none of the code, read the changes and ran real processes. They found 21 bugs.

| part | code | finds | what held |
| --- | --- | --- | --- |
| the core | 0.9.1 | 4 | four recorded runs under load: kills, freezes and splits; refills beside drains; wiped log and control nodes; hubs in partitions |
| the clients and proxies | 0.9.1 | 3 | odd events and lines; rolling restarts over HTTPS, direct and behind both proxies |
| the operator's tools | 0.9.1 | 5 | a recorded upgrade under load with moves, drains, views and backups; a recorded reshard under faults; restores across releases |
| erasure and the archive | the fixes | 4 | restores with 30,000 erased posts whose deletes were gone; an upgrade from 0.9.0 with short texts |
| pairing and replaced machines | the fixes | 4 | a recorded run with two abandonments, three refills and purges; two upgrades from 0.9.1 under load |
| the stores and `import` | the fixes | 1 | a recorded run with a move, views, a purge and a reshard; wiped stores in a second move, by their status codes |

The recorded runs were short, and used an existing checker. None drew a join, or old disks under load, and most promises were not checked one by one.

These fixes were only read, or not looked at: the batchers' and the proxy files', room for views, mixed releases of the stores, flow control, the deletion of large files, the live page, and the fixes for the last three tests' own finds.
