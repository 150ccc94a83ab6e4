# The promises, checked for release 0.9.3

Three models that wrote none of the code ran real processes at c16f491e, on four cores each. The ids are those of the outside checklist of 317 promises. Many of the promises that held were checked only in part.
The README's known issues break some of them in ways that these runs did not meet.

**Ordinary faults lost no acknowledged event, and gave no wrong answer.** Aimed tests found nine bugs, which the tables link.

## The core

A load recorded what clients sent and got back, and a checker judged that record. The checker was changed to let an `idle` shard keep its row copies as witnesses, as this release does.

| run | seed | what | result |
| --- | --- | --- | --- |
| 1 | 930411 | general faults; moves, rollbacks, drains, purges and `views enable`; mixed hot sets; 170 s | pass |
| 2 | 930412 | two rollbacks with all row nodes killed or frozen, and commands as they return; views; 130 s | no wrong answer. The checker's verdict is FAIL for two "stuck" notes, since the harness waited for the kept witnesses to go |
| 3 | 930413 | general faults; moves, a second move and purges; both views; busy feeds; 130 s | pass |
| 4 | 930414 | three refills under load, two with unmirrored events; moves, purges and a crowd; 130 s. The seed drew no `abandon` | pass |
| 5 | 930415 | as run 1 | pass |

After the fixes, the first run was repeated unchanged on fresh seeds: 771203 and 458119 at a1aa5e62, and 902377 at 8e299293, which is the last change of code. All three passed.
They cover the promises marked (R), as far as their faults reach them.

| id | promise | how checked | result |
| --- | --- | --- | --- |
| P1 | Ingest acknowledges an event only after it is durable on a ... |  | not checked |
| P2 | No saved event is lost to crashes, pauses or restarts, including ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P3 | Every saved event counts exactly once in every counter, through retries, ... | checker, runs 1 to 5 (R) | held |
| P4 | No counter ever goes backward. ... | checker, runs 1 to 5 (R) | held |
| P5 | Each feed descends by time, then id, then author, compared as ... | checker, runs 1 to 5 (R) | held |
| P6 | No entry is missing, duplicated or back after its delete, whichever ... | checker, runs 1 to 5 (R); a script | held in the runs; **broken by verify, rollback and start after a mismatch ([since fixed](../bugs/start-after-a-mismatch-lets-wrong-rows-take-over.md))** |
| P7 | An author reads their own saved writes at once, through any ... | checker, runs 1 to 5 (R) | held |
| P8 | Everyone in either data center sees a saved event within 3 ... | checker, runs 1 to 5 (R) | held |
| P9 | In a partition, visibility in the other data center may be ... | checker, runs 1 to 5 (R) | held |
| P10 | The move never refuses a write: it alone causes no 429, ... | checker's list of failed or slow calls; only the 7,200 calls outside faults in runs 1 to 4 | held |
| P11 | Only a shard in the middle of its cutover may delay ... | checker's list of failed or slow calls; only the 7,200 calls outside faults in runs 1 to 4 | held |
| P12 | Feed reads stay under 30 ms at p99 while the move ... |  | not checked |
| P13 | The system takes 300,000 events a second, with 2 billion feed ... |  | not checked |
| P14 | A backfilled entry never overwrites or resurrects what a newer live ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P15 | The backfill is throttled, so that it does not quadruple write ... |  | not checked |
| P16 | Each store is only a view, and can be rebuilt from ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P17 | A write's 200 means that every event in it is saved, ... | checker, runs 1 to 5 (R) | held |
| P18 | After 400, 413 or 415 nothing in the request is saved. ... | checker, runs 1 to 5 (R) | held |
| P19 | A 409 lists the conflicting positions in conflicts, those events change ... | checker, runs 1 to 5 (R) | held |
| P20 | An exact repeat, in one request or at any later time ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P21 | Other content under a saved (actor, id) gets 409: for ever ... | checker, runs 1 to 5 (R) | held |
| P22 | One actor's events in one request are saved in their order, ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P23 | A bulk write (over about 100 posts, 250 follows or 2,500 ... |  | not checked |
| P24 | A gateway retries a write for 6 s through a change ... |  | not checked |
| P25 | An event that names a post which has not arrived is ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P26 | The edit with the highest (time, id) gives a post's text, ... | checker, runs 1 to 5 (R) | held |
| P27 | A delete is final: no edit, retry, follow or replay brings ... | checker, runs 1 to 5 (R) | held |
| P28 | Of a pair's follows and unfollows, the one with the highest ... | checker, runs 1 to 5 (R) | held |
| P29 | Answers depend only on the set of saved events, not on ... | checker, runs 1 to 5 (R); a script | held in the runs; **broken by start after a view's mismatch ([since fixed](../bugs/new-views-mismatch-frees-the-serving-list-copy.md))** |
| P30 | A home feed has every undeleted post by the user or ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P31 | A user's posts and a restaurant's feed have every undeleted post ... | checker, runs 1 to 5 (R) | held |
| P32 | Counters count saved events by the specification's table, a delete or ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P33 | rating gives the number of undeleted reviews and the sum of ... | checker, runs 1 to 5 (R) | held |
| P34 | A single post gets 404 if it has not arrived, and ... | checker, runs 1 to 5 (R) | held |
| P35 | A page has limit entries (1 to 200, default 50) unless ... | checker, runs 1 to 5 (R) | held |
| P36 | A cursor stays good across gateways, data centers, cutover, rollback and ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P37 | Within a data center, through any gateway and with no session, ... | checker, runs 1 to 5 (R) | held |
| P38 | A page's entries, texts and counters come from one state, and ... | checker, runs 1 to 5 (R) | held |
| P39 | A read that cannot be answered rightly gets 503 and never ... | checker, runs 1 to 5 (R) | held |
| P40 | A chain of refreshes shows, once, every post that enters the ... | checker, runs 1 to 5 (R) | held |
| P41 | Time in which the answering side was behind does not count ... | checker; short cuts, light load (R) | held |
| P42 | A refresh repeats entries only in a feed with over 1,000 ... | checker, run 3 (busy feeds) | held |
| P43 | A refresh's later page, in either data center, waits for what ... |  | not checked |
| P44 | A top takes at most 10 KB, and a refresh's URL ... |  | not checked |
| P45 | An actor's events with one home become visible in both data ... | checker, runs 1 to 5 (R) | held |
| P46 | The other data center shows events in the order their home ... | checker, runs 1 to 5 (R) | held |
| P47 | Everyone in an event's home sees it within 3 s, whatever ... | checker, runs 1 to 5 (R) | held |
| P48 | In a partition both sides go on taking writes and serving ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P49 | After a partition of up to a minute, at up to ... | checker; short cuts, light load (R) | held |
| P50 | The sides count as parted only after 2 s of failed ... | checker; short cuts, light load (R) | held |
| P51 | A side that is itself slow, full or stuck answers 503 ... |  | not checked |
| P52 | Every 200, 404, 410 or local export that may lack events ... | checker, runs 1 to 5 (R) | held |
| P53 | Every answer, errors included, has Feedshift-Session, and a read that sends ... | checker, runs 1 to 5 (R) | held |
| P54 | A write never waits for its session and ignores a damaged ... |  | not checked |
| P55 | A session that names lost events, also those lost with disks ... | checker, run 4: refills in which no event was lost | held |
| P56 | If both sides accept one identity with different content, both events ... | checker, runs 1 to 5 (R) | held |
| P57 | A migration command is recorded durably before its 202, is harmless ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P58 | start backfills, verifies and cuts over each named shard, and is ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P59 | With "cutover": false a shard stops at ready with both stores ... | checker, runs 1 to 5 (R) | held |
| P60 | rollback works from every state, loses no write, ends in idle ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P61 | cutover calls off a rollback that has not yet changed the ... |  | not checked |
| P62 | finish frees only the list copies of moved shards, and a ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P63 | Once every shard is finished, list-only nodes may be stopped for ... |  | not checked |
| P64 | A shard's epoch rises whenever its store changes, one epoch has ... | checker, runs 1 to 5 (R) | held |
| P65 | A page's Feedshift-Store, Feedshift-Shard and Feedshift-Epoch name what served its feed. ... |  | not checked |
| P66 | A shard is verified and cut over only with two live ... |  | not checked |
| P67 | A shard whose copies differ before cutover is failed, stays on ... | a script; the checker saw no false mismatch (R) | **broken by verify, rollback and start after a mismatch ([since fixed](../bugs/start-after-a-mismatch-lets-wrong-rows-take-over.md))** |
| P68 | After a cutover, row copies that differ from a majority are ... |  | not checked |
| P69 | A row copy that missed the verification, or was rebuilt, answers ... |  | not checked |
| P70 | pause stops backfill, rebalance, verification and cutover until resume or rollback, ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P71 | limit (1 to 100) caps the pace of backfills, rollbacks, copies ... |  | not checked |
| P72 | Under traffic, shards cut over only once two thirds of the ... |  | not checked |
| P73 | Shards go back to the list store if, for 2.5 s, ... |  | not checked |
| P74 | The move goes on, with every hold and guard, when one ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P75 | A move never makes the log refuse a write: it leaves ... |  | not checked |
| P76 | A command with if_version leaves alone every shard that has changed ... |  | not checked |
| P77 | A list node never takes more than its heap_mb, and deletes, ... |  | not checked |
| P78 | Writes are refused for room only when live data of serving ... |  | not checked |
| P79 | At 100% of a list node's room, writes with anything but ... |  | not checked |
| P80 | Writes resume once the full node's shards have moved, and deleted ... |  | not checked |
| P81 | The room that is kept for a parted data center outlasts ... |  | not checked |
| P82 | A list copy that stores references for lack of room, or ... |  | not checked |
| P83 | No node's heap grows with the data, and a backfill of ... |  | not checked |
| P84 | A node refuses to start with does not fit if heap_mb, ... |  | not checked |
| P85 | Damaged row files, identity indexes and post directories are found by ... |  | not checked |
| P86 | A torn log tail is cut off, and other log damage ... |  | not checked |
| P87 | On a full disk a log node takes no writes as ... |  | not checked |
| P88 | A row node's disk peaks in a move at 1.15 times ... |  | not checked |
| P89 | Ids from 0 to 2^63-1 are taken as JSON numbers or ... |  | not checked |
| P90 | time is Unix milliseconds or RFC 3339 with an offset, rounded ... |  | not checked |
| P91 | An event gets 400 for an unknown, repeated or wrong-type field, ... |  | not checked |
| P92 | A write takes up to 10,000 events and 8 MiB, also ... |  | not checked |
| P93 | A body may be one event, an array or NDJSON, with ... |  | not checked |
| P94 | A bad id, cursor or limit, over 500 subjects, bytes that ... |  | not checked |
| P95 | A URL with 500 subjects (20 KB) works, a request line ... |  | not checked |
| P96 | Errors are RFC 9457 documents with the position (from 0), line ... | checker, runs 1 to 5 (R) | held |
| P97 | Pipelined requests are answered in order, and answers carry Cache-Control: no-store. ... |  | not checked |
| P98 | A gateway closes a connection after 10 s for headers, 60 ... |  | not checked |
| P99 | A heavy but valid request, import, author or reader is slowed ... |  | not checked |
| P100 | Everything that a client or node can make a node hold ... |  | not checked |
| P101 | An overloaded gateway goes on serving, and holds back only eager ... |  | not checked |
| P102 | The client runs on Java 17 with Jackson 3 alone, and ... |  | not checked |
| P103 | A Session sees all that its earlier calls wrote or saw, ... |  | not checked |
| P104 | save(event) throws on a conflict, and save(events) splits at the API's ... |  | not checked |
| P105 | An iteration over a Feed never repeats or skips a post ... |  | not checked |
| P106 | post is empty for an unknown or deleted post, behind() gives ... |  | not checked |
| P107 | A Batcher takes events from any thread, sends them in order, ... |  | not checked |
| P108 | A batched event's future gives a session token that includes it ... |  | not checked |
| P109 | On no answer or 5xx the client tries the next gateway ... |  | not checked |
| P110 | The client throws UnavailableException after retryFor (60 s, with 10 s ... |  | not checked |
| P111 | The client sends a write to the gateway with the fewest ... |  | not checked |
| P112 | java and typescript-fetch clients that openapi-generator 7.27 makes from /openapi.json compile ... |  | not checked |
| P113 | An export holds, once each, every event that either data center ... | checker, runs 1 to 5 (R) | held |
| P114 | A backup that was cut short never passes for a whole ... |  | not checked |
| P115 | With --output the file is private, and appears only once it ... |  | not checked |
| P116 | --since gives each new event once, so the pieces together are ... | checker, runs 1 to 5 (R) | held |
| P117 | import --check needs no cluster, and fails if a line is ... |  | not checked |
| P118 | A backup that is sorted, split, compressed, or given Windows line ... |  | not checked |
| P119 | import checks its files first, and saves nothing if they are ... |  | not checked |
| P120 | A restored cluster gives the same answers whatever its clock says, ... |  | not checked |
| P121 | An import is safe to repeat, and exit code 0 means ... |  | not checked |
| P122 | An invalid event stops an import with its line and field, ... |  | not checked |
| P123 | import takes lines, pretty-printed events and arrays of any size, plain ... |  | not checked |
| P124 | import refuses ids that a float may have rounded, and times ... |  | not checked |
| P125 | import retries 503 and broken connections for 60 s a request, ... |  | not checked |
| P126 | With an archive, each log node keeps at most local_mb, and ... |  | not checked |
| P127 | Moves, rollbacks, exports, the mirror and an empty node's refill read ... |  | not checked |
| P128 | A file leaves the disk only after its records are checked ... |  | not checked |
| P129 | While the archive is down or slow, fresh writes, reads, restarts ... |  | not checked |
| P130 | A damaged or missing archived segment is read from another replica, ... |  | not checked |
| P131 | An archive folder is never created, only the configured keys are ... |  | not checked |
| P132 | No read, export or acknowledgement comes from data that is known ... |  | not checked |
| P133 | A data center whose three control nodes were down together answers ... | run 1: a restart of a whole side | served again; the wait itself was not checked |
| P134 | vouch ends that wait, and fails if the data center cannot ... |  | not checked |
| P135 | A side that was vouched for on old disks stops when ... |  | not checked |
| P136 | A data center with short or foreign data answers every call ... |  | not checked |
| P137 | A group that lost two disks stays down, or its data ... |  | not checked |
| P138 | refill keeps every event that the other side or any log ... | checker, run 4: three refills under load, two with unmirrored events | held |
| P139 | A refilled side answers nothing until all three replicas of each ... |  | not checked |
| P140 | refill names each old log that it cannot read or place, ... |  | not checked |
| P141 | refill refuses a serving data center, fails if a node is ... |  | not checked |
| P142 | With --from-stopped, the events of both stopped sides are kept. ... |  | not checked |
| P143 | After a refill, shards start as finished or idle as the ... |  | not checked |
| P144 | --new-cluster is refused when the other data center has a history, ... |  | not checked |
| P145 | Killing, pausing, cutting off or restarting nodes never costs a right ... | checker and the run's waits for each state, runs 1 to 5 (R) | held |
| P146 | One gateway, log, control or row node can be down in ... | runs 1, 3 and 5 (R) | no lasting outage; the 1.5 s were not judged |
| P147 | When a list node is lost, writes go on, and reads ... |  | not checked |
| P148 | A log, control or row node that restarts with an empty ... | run 1: one emptied node | held |
| P149 | A group with one dead member and one that was killed ... |  | not checked |
| P150 | A node refuses a folder whose label or log is another's ... |  | not checked |
| P151 | nodes replace refuses while the node answers and keeps its ports ... |  | not checked |
| P152 | A rebalance or drain never leaves fewer than row_copies copies, verifies ... | checker, runs 1 and 5 (R) | held |
| P153 | A dead row node can be drained, and drain --undo works ... |  | not checked |
| P154 | nodes restart stops one node at a time, only while all ... |  | not checked |
| P155 | Running nodes take over a changed cluster file within 1 s, ... |  | not checked |
| P156 | If a hub fails, gateways use another within 1 s or ... |  | not checked |
| P157 | The changelog's steps upgrade 0.4.0 or later to 0.9.0 while one ... |  | not checked |
| P158 | nodes restart restarts list nodes of an earlier release first, and ... |  | not checked |
| P159 | A stopped cluster of any earlier release opens with the same ... |  | not checked |
| P160 | A release refuses a newer format by name, and leaves the ... |  | not checked |
| P161 | Exports of 0.1.0 and 0.2.0, and client files of 0.2.0, still ... |  | not checked |
| P162 | The cluster file is written atomically, and an unknown or repeated ... |  | not checked |
| P163 | Every call under /v1 gets 401 without a valid token, and ... |  | not checked |
| P164 | An app token opens nothing under /v1/admin, a read token changes ... |  | not checked |
| P165 | A removed or retired token stops working within 1 s of ... |  | not checked |
| P166 | Nodes use mutual TLS 1.3 and prove secret without sending it, ... |  | not checked |
| P167 | A peer that has not proved the secret gets 5 s ... |  | not checked |
| P168 | The cluster, tokens and authority-key files and all data files have ... |  | not checked |
| P169 | Logs, URLs and process lists never hold a token or key, ... |  | not checked |
| P170 | A deployed cluster file holds only hashes of tokens, and a ... |  | not checked |
| P171 | A node refuses a certificate that has ended or lacks its ... |  | not checked |
| P172 | tls renew works even after certificates have ended, keeps open connections ... |  | not checked |
| P173 | A made-up cursor, session or position can only move or delay ... |  | not checked |
| P174 | The systemd unit leaves a node no capabilities, and only its ... |  | not checked |
| P175 | Commands exit with 0 when done, 1 on failure or if ... |  | not checked |
| P176 | --wait exits with 0 only once its step has happened, and ... |  | not checked |
| P177 | --wait always ends: with 4 on a failed, held, paused, stopped ... | a script | **broken for resume beside dead witnesses ([since fixed](../bugs/resume-waits-for-dead-witnesses.md))** |
| P178 | If one data center does not answer in 10 s, the ... |  | not checked |
| P179 | local up returns when both data centers are ready, 60 ms ... |  | not checked |
| P180 | local down stops every process, frozen ones too, keeps the data, ... |  | not checked |
| P181 | local start records the new pid before it waits up to ... |  | not checked |
| P182 | local partition and heal cut and restore the link silently, and ... |  | not checked |
| P183 | D/cluster.json stays current, with 2 gateways, 3 log, 3 control, 3 ... |  | not checked |
| P184 | demo loads, moves under traffic, rolls back, moves again and checks, ... |  | not checked |
| P185 | deploy keeps an existing cluster file, tokens file or authority key ... |  | not checked |
| P186 | /healthz is 200 while the process runs, and /readyz is 200 ... |  | not checked |
| P187 | The status gives each shard's serving, epoch, state and goal, and ... |  | not checked |
| P188 | migrate status exits with 3 and says that its status is ... |  | not checked |
| P189 | migrate plan changes nothing, and gives the move's time, its peaks ... |  | not checked |
| P190 | The audit trail keeps the last 1,000 commands, each with its ... |  | not checked |
| P191 | Admin calls with ?dc= are relayed to the other data center, ... |  | not checked |
| P192 | Each listed metric exists with its stated meaning, and an alert ... |  | not checked |
| P193 | The list store's alerts fire at 85% and 100%, both for ... |  | not checked |
| P194 | The live page is red for failing calls, a p99 over ... |  | not checked |
| P195 | A button on the live page sends only the shards that ... |  | not checked |
| P196 | The live page keeps its token in that tab and out ... |  | not checked |
| P197 | A read or write that took 10 ms or more has ... |  | not checked |
| P198 | A page is the same with and without the hot set ... | follows from the answers that the checker judged in runs 1 to 5 (R) | held |
| P199 | Feedshift-Content is hot-set only if no store was asked for posts ... |  | not checked |
| P200 | A set never takes more than hot_set_mb, the oldest posts leave ... |  | not checked |
| P201 | Nothing waits for a set: a read at a cut that ... |  | not checked |
| P202 | A set is emptied at a new era or when the ... |  | not checked |
| P203 | A set stays empty while any shard has a mismatch, and ... |  | not checked |
| P204 | One read in 128 is compared with the stores, and a ... |  | not checked |
| P205 | A gateway that starts copies another's set, or one gateway replays ... |  | not checked |
| P206 | A page after its reader's own post, follow, unfollow, edit or ... |  | not checked |
| P207 | When purge --wait exits with 0, no file of either data ... | checker and a search of all files after each purge, runs 1, 3, 4 and 5 (R) | held |
| P208 | Erasure changes no answer, also after a restart, move, rollback, repair ... | follows from the answers in runs 1, 3, 4 and 5 (R) | held |
| P209 | An erased event that is sent again is a duplicate, and ... |  | not checked |
| P210 | A text is erased only after both data centers show its ... | checker and a search of all files after each purge, runs 1, 3, 4 and 5 (R) | held |
| P211 | If a node cannot go on for --patience seconds, purge --wait ... |  | not checked |
| P212 | A purge waits for a verification or export that began before ... |  | not checked |
| P213 | POST /v1/admin/purge/start answers 202 once the order is durable. The status ... |  | not checked |
| P214 | GET /v1/admin/erasures/{user} counts that user's deleted posts that may still have ... |  | not checked |
| P215 | Without a purge, texts leave new exports after 40 to 60 ... |  | not checked |
| P216 | An export has "erased": "HASH" in place of erased texts, and ... | checker and a search of all files after each purge, runs 1, 3, 4 and 5 (R) | held |
| P217 | If an earlier export or disk is restored, the next purge ... |  | not checked |
| P218 | Of a user's likes and unlikes of a post, the highest ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P219 | With include=likes, each entry of a page, post or batch gains ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P220 | /likers, /followers and /following list exactly the pairs that now hold, ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P221 | /v1/totals gives undeleted posts, stars and present follows for up to ... | checker, runs 1 to 5 (R); a script | held in the runs; **broken by start after a view's mismatch ([since fixed](../bugs/new-views-mismatch-frees-the-serving-list-copy.md))** |
| P222 | All seven reader rules hold for the views' reads, own writes ... | follows from the answers in runs 1, 2, 3 and 5 (R) | held |
| P223 | A read that needs a view gets 501 with the view's ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P224 | views enable builds a view from the whole log while the ... | runs 1, 2 and 5 (R) | returned 0, and the views served rightly |
| P225 | views enable --wait returns only once the view serves, and fails ... | runs 1, 2 and 5 (R) | returned 0, and the views served rightly |
| P226 | A view that serves stays on and right through a move, ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P227 | A view whose copies differ does not begin to serve, and ... | a script | **broken by start after a view's mismatch ([since fixed](../bugs/new-views-mismatch-frees-the-serving-list-copy.md))** |
| P228 | local up and deploy with --views likes,graph make a cluster that ... | run 3 | held |
| P229 | GET /v1/posts gives up to 200 posts from one snapshot, with ... | checker, runs 1, 2, 3 and 5 (R) | held |
| P230 | In a second move, apps go on writing and reading with ... | checker, run 3: a second move under faults | held |
| P231 | reshard goes ahead only when every shard is finished in both ... |  | not checked |
| P232 | All shards of a data center cut over in one cut ... |  | not checked |
| P233 | The target serves only if each shard's copies agree and its ... |  | not checked |
| P234 | The source goes on repairing and rebalancing during the move, and ... |  | not checked |
| P235 | The status's reshard field says which row store serves, a page's ... |  | not checked |
| P236 | A second move can be rolled back from every state. After ... |  | not checked |
| P237 | reshard works again after a finished or rolled-back move, and drains ... |  | not checked |
| P238 | A new copy of a shard that the row store serves ... |  | not checked |
| P239 | If the sibling dies, is cut off or has damaged files, ... |  | not checked |
| P240 | A node copies one shard at a time, at up to ... |  | not checked |
| P241 | A sibling keeps at most one shard's worth of merged files ... |  | not checked |
| P242 | A copy and its source have one vote until a separate ... |  | not checked |
| P243 | A log node can be added under traffic with no lost ... |  | not checked |
| P244 | If either node fails while a seat moves, the move goes ... |  | not checked |
| P245 | Once nodes list says log drained, the node may stop for ... |  | not checked |
| P246 | A drained log node's objects stay in the archive, and the ... |  | not checked |
| P247 | A node never deletes a log that it has not given ... |  | not checked |
| P248 | With an archive, an emptied or replaced log node rejoins its ... |  | not checked |
| P249 | With one log or control node dead, a second one can ... |  | not checked |
| P250 | A receipt works for one start only, so an older copy ... |  | not checked |
| P251 | After a kill, a replica waits for both peers, and every ... |  | not checked |
| P252 | A replica whose disk is slower than the writes stays out ... |  | not checked |
| P253 | A leader gives up the lead if it loses full-size packets ... |  | not checked |
| P254 | A Raft group elects a leader within about 8 s of ... |  | not checked |
| P255 | After abandon, the other side goes on as if alone: its ... |  | not checked |
| P256 | abandon refuses if the survivor has heard the other side serve ... |  | not checked |
| P257 | A session that needs something from the abandoned side gets 409 ... |  | not checked |
| P258 | An abandoned side stops as soon as it hears from the ... |  | not checked |
| P259 | If each side has abandoned the other, one of them stops ... |  | not checked |
| P260 | With --store row, local up and deploy make a cluster with ... |  | not checked |
| P261 | A lone data center serves the whole API, and survives the ... |  | not checked |
| P262 | With nodes join, a restart and refill, a second data center ... |  | not checked |
| P263 | dev serves the whole API with both views from one process, ... |  | not checked |
| P264 | dev --dir keeps the data and the token, also through a ... |  | not checked |
| P265 | On three cores, dev is ready in about 2.2 s, takes ... |  | not checked |
| P266 | The tutorial's commands print what its page shows. ... |  | not checked |
| P267 | A read that has taken longer than 99 in 100 do, ... |  | not checked |
| P268 | The client passes over a gateway that is meant for the ... |  | not checked |
| P269 | The client splits a write that gets 413 for several events ... |  | not checked |
| P270 | If an actor's batched events were lost, each of their later ... |  | not checked |
| P271 | A batcher's token waits for the other data center only if ... |  | not checked |
| P272 | posts, includeLikes, likers, followers, following and totals give what the API ... |  | not checked |
| P273 | The package packs from a checkout or the archive, runs on ... |  | not checked |
| P274 | An id may be a string, a bigint or a number, ... |  | not checked |
| P275 | A session sees all that its earlier calls wrote or saw, ... |  | not checked |
| P276 | save throws on a conflict, saveAll splits a long list and ... |  | not checked |
| P277 | feed.refresh(top) gives the new entries and the top to keep, and ... |  | not checked |
| P278 | Its batcher sends events in order, gives each a token that ... |  | not checked |
| P279 | It chooses gateways, hedges, retries and splits as the Java client ... |  | not checked |
| P280 | A caller that is under its share does not wait beside ... |  | not checked |
| P281 | Live writes are never slowed for a side that cannot be ... |  | not checked |
| P282 | In a partition, bulk writes are held to 3,750 posts' work ... |  | not checked |
| P283 | An import goes at the pace of the slowest shard of ... |  | not checked |
| P284 | In a catch-up of any length, reads go on with Feedshift-Behind, ... |  | not checked |
| P285 | On a narrow link, the mirror, a refill, a log replica's ... |  | not checked |
| P286 | local up --link-mbit limits the link in each direction, also on ... |  | not checked |
| P287 | The saved of a write's 429 or 503 counts only events ... |  | not checked |
| P288 | With deploy/haproxy.cfg or deploy/nginx.conf, the whole API works: bodies of 8 ... |  | not checked |
| P289 | HAProxy passes over a dead or starved gateway, and nginx over ... |  | not checked |
| P290 | Every answer has Feedshift-Dc, and a call that names the other ... |  | not checked |
| P291 | Behind a proxy, a command keeps the URL's path and never ... |  | not checked |
| P292 | A starved gateway stands aside, by Feedshift-Avoid and by failing /readyz/reads ... |  | not checked |
| P293 | The gateways in write_gateways ask for writes and the others for ... |  | not checked |
| P294 | /readyz/writes passes in an outage of reads, from about 7 s ... |  | not checked |
| P295 | A migration command that its sender gave up on never takes ... |  | not checked |
| P296 | A watch token may only GET migration, history, audit, token, nodes ... |  | not checked |
| P297 | tokens add makes no watch token while a node that it ... |  | not checked |
| P298 | A replaced machine that returns exits with 2 within a second ... |  | not checked |
| P299 | No older cluster file brings back a replaced machine or a ... |  | not checked |
| P300 | The writes that only a replaced data center's logs hold are ... |  | not checked |
| P301 | A running node tries a new certificate in a handshake, and ... |  | not checked |
| P302 | With change.lua and move.py, each old row and each change becomes ... |  | not checked |
| P303 | The relay or the copy may crash and start over, and ... |  | not checked |
| P304 | If Feedshift refuses a change as invalid, the relay names the ... |  | not checked |
| P305 | From 0.6.0 or later, installing the release and restarting each side ... |  | not checked |
| P306 | In an upgrade, erasure begins only once every node of both ... |  | not checked |
| P307 | Releases before 0.8.0 refuse a folder that 0.8.0 or later has ... |  | not checked |
| P308 | For the events of 0.6.1, every read by an app keeps ... |  | not checked |
| P309 | Copies are compared just before every cutover, also after a hold, ... | run 2: two rollbacks with all row nodes away | the row copies were kept, and freed after their return; no wrong list copy was tried |
| P310 | A mismatch stays until each copy that differed has agreed or ... | a script; the checker saw no false mismatch (R) | **broken by verify, rollback and start after a mismatch ([since fixed](../bugs/start-after-a-mismatch-lets-wrong-rows-take-over.md))** |
| P311 | A replay checks what it gets against the log's checksums and ... |  | not checked |
| P312 | The move, a rebalance and finish go on past a store ... |  | not checked |
| P313 | The shards of a list node that is lost in mid-move, ... |  | not checked |
| P314 | The live page sets the move's limit, says how a verification ... |  | not checked |
| P315 | A hosts file may be UTF-16 with hosts in quotes or ... |  | not checked |
| P316 | A node whose clock is behind at boot exits with 1, ... |  | not checked |
| P317 | import --partial of a torn file saves every event before the ... |  | not checked |

## The clients and connectors

"The soak" was one run of about 5.5 minutes: two data centers over HTTPS, a rolling upgrade from 0.9.2, then three kills, three pauses and a pause of the whole west. Four TypeScript clients went direct, through nginx and through HAProxy.

| id | how | result |
| --- | --- | --- |
| P36, P159 | the soak: `top`s, cursors and sessions across the upgrade and both sides | held |
| P40, P42, P43, P277 | the soak: 12 chains, 1,864 refreshes with pages of 1 to 4, 1,094 posts dated ±40 s, with ties | each post once, no 410 |
| P40 | a chosen id, in a chain from before the upgrade | **broken**, [still open](../bugs/chain-from-before-the-upgrade-keeps-the-public-hash.md) |
| P108, P278 | the soak (TypeScript): each token read back through a random client, beside an invalid event | held |
| P279 | the soak: 115,197 likes by `saveAll`, each counter read back | exact, and no call failed |
| P113 | an export after the soak, counted against the acknowledged events | same counts, no repeat |
| P114 | an export that broke off behind nginx | held: exit 1 |
| P116, P121 | a full export and a `--since` piece, restored | held |
| P123, P317 | 110 fuzzed inputs to `--partial`: gzip whole, cut, joined, padded; Ctrl-Z, BOM, CRLF, holes; files and pipes | **broken** for joined and cut gzip from a pipe, and for rare cuts: [fixed in part](../bugs/plain-export-after-a-gzip-cut-saves-a-garbled-event.md). The rest held |
| importing.md, no garbled event | a torn gzip export, and then a plain one | **broken**, [since fixed](../bugs/plain-export-after-a-gzip-cut-saves-a-garbled-event.md) |
| P285, P288 | an export of 1.25 GB at 2 MB/s | **broken** behind nginx, [since fixed](../bugs/shipped-nginx-breaks-a-large-slow-export.md). Held direct and behind HAProxy |
| P289 | the soak: each east gateway restarted, one killed and one paused behind both proxies | no client call failed |
| P302, P303 | Redis under changes: three copies, the relay killed three times, `dev` killed once; 4,681 posts, 300 like sets and all follows compared | held |
| P102 to P111, P267 to P272 (Java client), P270's losses, P117, P118, P124 | code read only | no lead; not run |

## The operator's tools

All runs were on real processes, with a folder as the archive and a light load. Each ran once, unless it says otherwise.

- **A**, once from 0.9.2 and once from 0.9.0: two sides on the list store, with four self-checking sessions and two watchers (`sides_lib.Apps`). Purge, half a move, `nodes restart --with-list` to 0.9.3, rollback, move, finish, list nodes off, purge, a cut with writes and deletes on both sides, `abandon` twice, purge of the east, a restart and `vouch` (0.9.0 only), refill, verify, export, import.
- **B**: both sides go back to copies of different times, from before a purge. `refill --from-stopped`, claims deleted, resends, purge, verify, export, import into the same cluster and a new one. Only the east had stopped, so the flag's own path was not reached.
- **C**: a lone side goes from 0.9.0 to 0.9.2 to 0.9.3, with mixed releases, kills of all nodes and emptied log nodes.

| id | how | result |
| --- | --- | --- |
| P2, P3, P4, P7, P8, P53 | A: the sessions' and watchers' counters, and the final counts | held |
| P20, P21, P209 | B: erased posts resent after their implied deletes, and other content under one identity | held: duplicates, and 409 |
| P55, P257 | A: sessions across `abandon` | held: at most one 409 for each |
| P58, P59, P60 | A: a hold, and a rollback and a move after the upgrade | held |
| P113, P120, P121, P216 | A, B: export, import again. B: import into a new cluster | held: same counters and numbers of entries |
| P132 | B: the side with the older copy | held: 503 with the reason |
| P133, P134 | A: the survivor restarts as a whole | held |
| P138, P143, P258 | A, B: refills on old disks | held |
| P148, P248 | C: emptied log nodes of 0.9.2 and 0.9.3 | held, with no damage counted |
| P154, P157, P158 | A, C: rolling upgrades | held. Reads failed while the list nodes restarted, and calls while a side's only gateway did |
| P207 | A, C: all files searched after a purge, also with the list nodes off, after `abandon`, and for deletes that a refill brought back | held |
| P208 | A, B: `migrate verify` after purges | held |
| P211 | the archive's folder is missing | **broken** if it was missing at the node's start ([since fixed](../bugs/purge-wait-hangs-without-a-reason.md)). Held otherwise |
| P213 | A: the status after a refill | held: `running`, and then `done` |
| P255 | A | held |
| docs/archive.md, claims after an upgrade from 0.9.0 | A | held |
| docs/archive.md, "restored: delete the claims" | B, and a backup from before the upgrade | **broken** for the latter ([fixed in part](../bugs/disks-from-before-the-upgrade-ignore-deleted-claims.md)). Held otherwise |
| P8 after a refill | the first batch of a refilled side, beside a log node that froze 8 s before | held: 0.3 s |

Only read, and not run: the alerts, the gzip checks of `import`, and the fence of a replaced data center. Not checked: the live page, S3 archives, and erasure's deadlines of days.
