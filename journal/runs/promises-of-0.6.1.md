# The promises, checked for release 0.6.1

A model that wrote none of the code ran real processes on four cores, recorded what clients sent and got back, and checked that with a checker of its own.
The ids are those of the outside checklist of promises, which the fault scripts cite too.

**No event was lost and no answer was wrong.** On 0.6.0 it checked 124 of 197 promises, many only in part, and found two outages that are now fixed:
[many partitions of small events](../bugs/many-partitions-of-small-events-end-log-nodes.md) and [slow reads on a log disk](../bugs/slow-reads-on-one-log-disk-stop-fresh-writes.md).

Its runs were then repeated unchanged at 8fc8331, with the fresh seeds 131175844, 661883856, 232194004 and 926059437. All 121 promises that those cover held, within the same limits.
The one later change of code, 8c849de, acts only after a partition of over a minute, which these runs do not make.
They do not meet the README's known issues, which still break some of these promises, such as P11, P49 and P99.

| how | what it is |
| --- | --- |
| record | load under kills, pauses, cuts, old disks, torn tails, flipped bits, slow syncs and read errors, also with lopsided split shards. Each answer is checked against the record |
| exact model | the final answers against a model of the saved events |
| direct | one scripted case for the promise |
| sick log | repeats of old events beside log disk faults and a missing archive |

| id | how | 0.6.0 | 8fc8331 |
| --- | --- | --- | --- |
| P1 | only as P2: acked events against later reads after SIGKILL, old disks and torn tails | held, in part (a missing sync would not show) | held |
| P2 | record | held, in part (no power loss) | held |
| P3 | record; exact model; sick log: exact counters | held | held |
| P4 | record | held | held |
| P5 | record; exact model | held | held |
| P6 | record; exact model | held | held |
| P7 | record | held | held |
| P8 | record | held | held |
| P9 | record | held | held |
| P10 | no failed call outside faults; direct: a move with no fault | held | held |
| P11 | no slow read outside faults; direct: a move with no fault | held | held |
| P12 |  | not checked | not checked |
| P13 |  | not checked | not checked |
| P14 | record | held | held |
| P15 |  | not checked | not checked |
| P16 | record; sick log: a move from a log with 132 archived files | held | held |
| P17 | record | held | held |
| P18 | record; direct: nothing saved | held | held |
| P19 | record | held | held |
| P20 | record; direct: importing its own export changes nothing; sick log: exact counters | held | held |
| P21 | record; other content under old posts' identities, sick log | held, in part (not the edge of the last billion) | held |
| P22 | record | held | held |
| P23 |  | not checked | not checked |
| P24 | direct: a leader is killed | held, in part (one kill) | held |
| P25 | record | held | held |
| P26 | record; exact model | held | held |
| P27 | record; exact model | held | held |
| P28 | record; exact model | held | held |
| P29 | record | held | held |
| P30 | record; exact model | held | held |
| P31 | record; exact model | held | held |
| P32 | record; exact model | held | held |
| P33 | record | held | held |
| P34 | record | held | held |
| P35 | record; exact model | held | held |
| P36 | record; direct: a cursor outlasts the refill | held | held |
| P37 | record | held | held |
| P38 | record | held | held |
| P39 | direct: a session from the other side gets a quick 503; direct: no majority: 503 | held, in part (the 2 and 3.2 s bounds only loosely) | held |
| P40 | record | held | held |
| P41 |  | not checked | not checked |
| P42 | record: no repeat in feeds that are not busy | held, in part (no busy feed) | held |
| P43 | direct: a refresh's second page across the cut | held | held |
| P44 | direct: top of a feed with 1,400 recent posts is 6919 | held, in part (not the URL) | held |
| P45 | record | held | held |
| P46 | record | held | held |
| P47 | record | held | held |
| P48 | direct: the west serves, and says how far behind; direct: a write does not wait for it | held | held |
| P49 | direct: caught up | held, in part (cuts of up to 40 s, light writes) | held |
| P50 | no Feedshift-Behind outside faults and their 10 s | held, in part (thresholds not timed) | not checked |
| P51 | direct: a side that restarts alone waits; direct: no majority: 503 | held, in part (not a full or slow side) | held |
| P52 | record; direct: the west serves, and says how far behind; direct: vouch ends the wait; Behind outlasts the restart | held | held |
| P53 | record; a session through 414 and 431; direct: a session from the other side gets a quick 503 | held | held |
| P54 | damaged sessions under faults; direct: a damaged session; direct: a write does not wait for it | held | held |
| P55 | direct: a session whose write is lost gets one 409 | held, in part (not another cluster's session) | held |
| P56 | record; direct: rivals | held | held |
| P57 | record | held | held |
| P58 | direct: all moved, epochs rose; direct: no cutover with one row copy | held, in part (only a shortage of replicas) | held |
| P59 | record; direct: the hold outlasts a second start | held | held |
| P60 | record; direct: cutover calls off a waiting rollback; direct: rollback frees the rows | held | held |
| P61 | direct: cutover calls off a waiting rollback | held | held |
| P62 | direct: finish frees only moved shards; direct: rollback frees the rows | held | held |
| P63 | direct: no list node after finish | held | held |
| P64 | record; direct: all moved, epochs rose | held | held |
| P65 | direct: headers fit the status | held | held |
| P66 | direct: no cutover with one row copy | held, in part (not the takeover) | held |
| P67 |  | not checked | not checked |
| P68 |  | not checked | not checked |
| P69 |  | not checked | not checked |
| P70 | record; direct: start after pause; direct: a paused shard stays, also after start | held | held |
| P71 |  | not checked | not checked |
| P72 |  | not checked | not checked |
| P73 |  | not checked | not checked |
| P74 | record | held | held |
| P75 |  | not checked | not checked |
| P76 | direct: a stale if_version | held | held |
| P77 |  | not checked | not checked |
| P78 |  | not checked | not checked |
| P79 |  | not checked | not checked |
| P80 |  | not checked | not checked |
| P81 |  | not checked | not checked |
| P82 |  | not checked | not checked |
| P83 | many_partitions_of_small_events_end_log_nodes.py | **broken** (the first bug) | not checked |
| P84 |  | not checked | not checked |
| P85 | flipped bits in post directories; sick log: ready again; sick log: exact counters | held, in part (no bit was flipped in row files or identities) | held |
| P86 | torn tails on three log nodes, flipped bits in one's Raft logs | held | held |
| P87 |  | not checked | not checked |
| P88 |  | not checked | not checked |
| P89 | direct: ids at the bounds | held, in part (no floats) | held |
| P90 | direct: times | held | held |
| P91 | direct: nine invalid events | held, in part (no repeated field) | held |
| P92 | direct: 10,001 events; 8 MiB inflated | held | held |
| P93 | direct: forms of a body | held, in part (no chunks) | held |
| P94 | direct: bad parameters, no Host | held | held |
| P95 | 414 and 431 under faults; direct: long URL and headers | held | held |
| P96 | record; direct: nine invalid events | held | held |
| P97 | direct: 50 pipelined reads | held, in part (not the 128 bound) | held |
| P98 |  | not checked | not checked |
| P99 | the two scripts above | **broken** (both bugs) | held |
| P100 | many_partitions_of_small_events_end_log_nodes.py | **broken** (the first bug) | not checked |
| P101 |  | not checked | not checked |
| P102 |  | not checked | not checked |
| P103 |  | not checked | not checked |
| P104 |  | not checked | not checked |
| P105 |  | not checked | not checked |
| P106 |  | not checked | not checked |
| P107 |  | not checked | not checked |
| P108 |  | not checked | not checked |
| P109 |  | not checked | not checked |
| P110 |  | not checked | not checked |
| P111 |  | not checked | not checked |
| P112 |  | not checked | not checked |
| P113 | exports under faults; direct: no full export, no relay | held | held |
| P114 | direct: a cut export is refused | held, in part (only import's refusal) | held |
| P115 | direct: export --output is private | held, in part (only the mode) | held |
| P116 | chains of `since` by HTTP | held | held |
| P117 | direct: a lost, repeated or changed line | held | held |
| P118 | direct: sorted, CRLF, byte order mark | held, in part (not split or compressed) | held |
| P119 | direct: a cut export is refused | held, in part (only the refusal) | held |
| P120 |  | not checked | not checked |
| P121 | direct: importing its own export changes nothing | held, in part (not the printed counts) | held |
| P122 | direct: an invalid line; a conflict | held | held |
| P123 |  | not checked | not checked |
| P124 |  | not checked | not checked |
| P125 |  | not checked | not checked |
| P126 |  | not checked | not checked |
| P127 | sick log: a move from a log with 132 archived files | held, in part (only a move, and not shown that segments were among the archived files) | held |
| P128 |  | not checked | not checked |
| P129 | sick log: fresh writes and reads while the archive's folder is away | held, in part (a folder, not S3; no restart; no 503 for an archived identity was seen) | held |
| P130 |  | not checked | not checked |
| P131 | sick log: fresh writes and reads while the archive's folder is away | held, in part (only that the folder is not created) | held |
| P132 | the same in, with the record; direct: a side that restarts alone waits; direct: a wrongly vouched side stops, the other serves | held | held |
| P133 | direct: a side that restarts alone waits | held | held |
| P134 | direct: vouch ends the wait; Behind outlasts the restart | held, in part (not its failure) | held |
| P135 | direct: a wrongly vouched side stops, the other serves; direct: refill keeps the vouched write | held | held |
| P136 | all of a side's old disks under load, then the newest in a random order; direct: a wrongly vouched side stops, the other serves | held | held |
| P137 |  | not checked | not checked |
| P138 | direct: refill keeps the vouched write | held | held |
| P139 |  | not checked | not checked |
| P140 |  | not checked | not checked |
| P141 | direct: refill refuses a serving side | held, in part (only the refusal) | held |
| P142 |  | not checked | not checked |
| P143 | direct: epochs and old logs after a refill | held, in part (only `idle`) | held |
| P144 |  | not checked | not checked |
| P145 | record; direct: no node has ended; sick log: no node ended; sick log: ready again | held under faults; see the first bug for nodes that end with none | held |
| P146 | slow_reads_on_one_log_disk_stop_fresh_writes.py; direct: a leader is killed | held for a killed node; **writes stall** beside one that reads slowly (the second bug) | held |
| P147 | direct: a lost list node | held | held |
| P148 | one old disk; direct: one restarted and one empty member go on | held | held |
| P149 | direct: one restarted and one empty member go on | held | held |
| P150 | direct: a foreign folder is refused and kept | held, in part (only the label) | held |
| P151 |  | not checked | not checked |
| P152 |  | not checked | not checked |
| P153 |  | not checked | not checked |
| P154 |  | not checked | not checked |
| P155 |  | not checked | not checked |
| P156 |  | not checked | not checked |
| P157 |  | not checked | not checked |
| P158 |  | not checked | not checked |
| P159 |  | not checked | not checked |
| P160 |  | not checked | not checked |
| P161 |  | not checked | not checked |
| P162 | direct: a cluster file | held, in part (no repeated field or atomicity. A newer format exits with 1, as the runbook says) | held |
| P163 | direct: wrong token; app token on admin calls | held, in part (four calls) | held |
| P164 | direct: wrong token; app token on admin calls | held, in part (no read token) | held |
| P165 |  | not checked | not checked |
| P166 |  | not checked | not checked |
| P167 |  | not checked | not checked |
| P168 | direct: modes of the cluster file and data | held, in part (one umask; local files only) | held |
| P169 | direct: no token in logs, metrics or command lines | held, in part (local tokens and the secret only) | held |
| P170 |  | not checked | not checked |
| P171 |  | not checked | not checked |
| P172 |  | not checked | not checked |
| P173 |  | not checked | not checked |
| P174 |  | not checked | not checked |
| P175 | direct: a cluster file; direct: --wait on a paused shard | held, in part (codes 0, 2, 3 and 4 in a few cases) | held |
| P176 | direct: the hold outlasts a second start; direct: rollback frees the rows | held, in part (no Ctrl-C) | held |
| P177 | direct: --wait on a paused shard | held, in part (only a paused shard) | held |
| P178 | direct: the other side still gets a command | held | held |
| P179 | direct: ready when up returns | held, in part (no failed start) | held |
| P180 | direct: down stops a frozen node too, and keeps the data | held, in part (no reused pid) | held |
| P181 | direct: local start | held, in part (only a good start) | held |
| P182 | direct: the west serves, and says how far behind; direct: caught up | held | held |
| P183 | direct: roles and pids | held | held |
| P184 |  | not checked | not checked |
| P185 |  | not checked | not checked |
| P186 | direct: ready when up returns; direct: a side that restarts alone waits | held, in part (three of its conditions) | held |
| P187 | direct: start after pause; direct: the hold outlasts a second start; direct: cutover calls off a waiting rollback | held | held |
| P188 | direct: status without control | held | held |
| P189 | direct: plan has its fields and changes nothing | held, in part (figures not judged) | held |
| P190 | direct: the last command is in the audit trail | held, in part (only the last entry) | held |
| P191 | direct: relayed status; direct: no full export, no relay | held | held |
| P192 |  | not checked | not checked |
| P193 |  | not checked | not checked |
| P194 |  | not checked | not checked |
| P195 |  | not checked | not checked |
| P196 |  | not checked | not checked |
| P197 |  | not checked | not checked |
