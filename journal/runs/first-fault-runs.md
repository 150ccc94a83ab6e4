# What faults cost in releases 0.1.0 and 0.2.0

## `chaos` on one machine

A call is held if it fails or takes over 250 ms. The table is from three runs of release 0.2.0, and gives the longest stretch of held calls, at
about 300 calls a second. When one row, log, control or gateway node dies, writes have to resume within
1.5 s. The command reports these times, but they do not change its exit status.

| fault | times | writes held | reads held |
| --- | --- | --- | --- |
| one log and control node or one gateway killed | 7 | 0.7 s | 1.0 s |
| one log and control node wiped, made old or given a foreign folder | 7 | 0.6 s | 0.3 s |
| one log or row node frozen | 3 | 0.6 s | none |
| one row node corrupted or added | 4 | none | 0.3 s |
| log nodes or gateways restarted in turn | 3 | 1.1 s | 0.1 s |
| partition, in 3 cases with a kill | 6 | under 0.1 s | 1.4 s, or 10.9 s with the list node killed |
| a whole role or data center killed, frozen or torn | 9 | the outage, up to 16.8 s | up to 18.1 s |
| all nodes killed | 3 | the outage, up to 18.6 s | up to 20.4 s |
| a data center lost and refilled | 4 | its outage, up to 39.4 s | up to 44.1 s |

An outage includes up to 7 s in which the nodes are kept down, and the start of their processes.

## On separate machines

This run is of release 0.1.0. Eight 2-core machines in two sites 60 ms apart, planned by `deploy` with TLS, and two load machines ran
`bench --fraction 0.002 --rate-factor 5 --page-factor 10 --baseline-s 220 --after-s 20 --rollback --seed 21`:
3,000 events and 400 pages a second. The faults came during the baseline. Two moves and a rollback followed,
and then every feed and counter was compared with the model. None of 1,984,829 answers was wrong, so no
acknowledged event was lost. The machines were close to saturation, as the first row shows.

| fault | ack p99, worst second | slowest page | slowest event abroad |
| --- | --- | --- | --- |
| none | 0.4 s | 0.8 s | 1.2 s |
| a log node's disk held to 100 operations a second, for 25 s | 1.1 s, with one write refused | 0.8 s | 2.7 s |
| 5% packet loss on the link, for 25 s | 0.2 s | 0.6 s | 1.8 s |
| the east loses power and its unsynced writes, and starts again after 5 s | west 0.4 s; east, the outage | west 0.8 s; east, the outage | the outage |

The east was ready 27 s after the power loss. It then took 50 s more, with pages of 2 to 3 s, to work off the
writes that had waited.
