# Are the changed tests as strict as before?

A model that wrote none of them read every change to an existing test or fault script between releases 0.5.0 and 0.6.0, and the earlier ones that
[were reported as loosened](bugs/move-tests-were-loosened.md). Cases that were only added are not listed.

## Looser, and made strict again

| test | what had changed | now |
| --- | --- | --- |
| `LimitTest` | a raised limit got 1,800 ms, where 0.3.0 got 700 for a third of the data | 0.3.0's case with 700 ms is back, and three times the data gets 900 |
| `feedshift chaos` | its client ran with only the quick compiler, which left the cluster more of its cores | undone. The gateways' warm-up is enough without it |
| `first_reads_of_a_cluster_are_slow` | one run, where any of three could fail it | three again. They passed on four cores, with the optimizing compiler |
| `rows_take_over_without_a_witness` | it gave the wrong takeover 15 s in place of 45, and read 4 pages in place of 10 | 45 s and 10 pages. It passes |
| `rebuilt_list_copy_serves_uncompared` | 4 pages in place of 10 | 10. It passes |
| `RelaysTest` | only the throttled case required each chunk exactly once | both do, but for the first chunk, which every node asks for before it knows of a relay |
| `ArchitectureTest` | it exempts `GatewayWarmup`, which needs real sockets | no class that runs in the simulation may use it |
| seed 770191 | its script was rewritten for real processes, and nothing ran the seed | it is in `failed-once.csv`, and passes. The new script fails on 0.5.0, with the side still stopped |

## Still looser

| test | change | why it stays |
| --- | --- | --- |
| `LiveBatchesTest` | a surge may be refused in a partition's first minute, where it could only wait | That is the fix's stated cost. The usual batches and small writes still never wait, and the work that a surge leaves now has a bound |
| the same test's surge | its modest caller sends 300 posts a second, where it sent 600, and the last surge begins 15 s after the heal | At 600 it took four fifths of the allowance, and only [serving the smallest first](bugs/surge-shuts-out-a-steady-caller.md) gave it that. The limit now lasts through the catch-up. New cases bound a steady caller's wait beside surges of any size |
| the checker's `Losses` | a 409 is also allowed after an answer from the 3 s before that side's refill | [That 409 is right](bugs/checker-refuses-a-true-409.md). Only the 409 is excused: those answers are still checked, and `CheckerTest` refuses one after a later answer |
| `MoveTest` and `ParticipantsTest`, under heavy load | their bounds include the trial of 7.75 s | The trial is a feature. The cases beside them hold the old bounds under light load |

## As strict, or stricter

| test | change | reason |
| --- | --- | --- |
| `PlantedBugsTest.anAckBeforeTheSync` | it also accepts `BROKEN never lost` | That is the checker's name for this very bug. The same scenario must pass without the plant |
| five cases of `MismatchTest`, `MoveTest.aMismatchKeepsTheListCopy`, `FinalChecksTest` | the fault also spoils each replay | A mismatch would otherwise end before the checks. They now also require that no wrong row copy is readable |
| `MismatchTest.aWrongNewcomer...` | the status may show the mismatch for 3 s | The record must be clear at the same moment as before |
| `SplitClusterTest.listCopiesCannotOutvoteTheServingCopies` | the row copies serve only once the mismatch has ended | They must never be freed. The pause is [the fix's stated cost](bugs/wrong-rows-serve-on-beside-a-right-list-copy.md) |
| `proof_lib`, `FaultyListNode` | the link swaps a text for one with the same CRC-32C | The two sums were computed, and are equal. Another text would now be caught before the comparison that these tests are about. The script for the checksums keeps the old fault |
| `wrong_rows_serve_on_beside_a_right_list_copy`, `partition_overfills_list_store`, `FullListStoreIT` | further reads, and none is repeated after a 503 | stricter |
| `heavy_live_writes_in_a_partition_fail_reads_abroad` | its body moved to a library | the same lines, with the same six callers |
| `SavedFetchTest.aFullDiskLosesLittle` | a step may wait for space, where it had to fail and go on from its save | Each node must now fetch from the first event exactly once, which is stricter. A new case forces the course that it used to demand |
| `parallel_import_over_a_slow_link_saves_nothing` | its link moved to a library | the same rate, rows and time |
| the simulation's client | 8 s for each part of an export, and not for the whole | Longer exports counted as unanswered, and are now checked. Other calls keep their 8 s |
| `Disaster`, `StoredCluster.copyFrom` | the operator decides on damaged old logs sooner; a copy leaves out a file with a bad sector | Both are set-up. The same decision is made, and the same events must survive |
| `refill_stalls_the_survivor` | it writes for 60 s in place of 40, to 200 followers in place of 50 | It had begun to pass with no fix, since a surge in a partition is now slowed. Its verdict is the same, and it fails again |
| `OldIdentitiesTest` | it expects no rebuild at the first read error, and one 11 s later | The rebuild at once was [the bug](bugs/brief-read-error-erases-post-directories.md). The answers are checked as before |
| `restarted_control_node_keeps_a_gateway_at_503` | the token must also work, and a further node may be down | stricter |
| `SlowClientsTest` | its wait for a first page is gone | as in 0.3.0, on a gateway that warms itself |
| `LostDisksTest` | it writes to all three replicas | All must refuse, and exactly one must name the cause |
| `SessionHistoryTest`, `BackgroundPaceTest`, `BatcherTokensTest`, `LongReadsTest`, `partition_lib`, the fakes | a token's version is named; set-up | no assertion changed |
| `AdvancerTest` | a copy that stands by must keep out of the reserve | as in 0.3.0, in terms of today's budget |
| `LatencyPaceTest` | has the cases that `BackgroundPaceTest` had in 0.3.0 | The bounds are the same. Two cases skip their first period, so that the gentle start cannot pass for a slowdown |
| `LogArchiveIT` | it waits up to 3 s for the logs to outgrow their limit | That is its set-up, and half of those bytes come by the mirror, which is promised 3 s |
| `ForecastTest`, in 0.5.0 | a held move's time left includes a digest | still exact. A cutover after a hold now verifies again |
| `BackupIT`, in 0.5.0 | a third content gets 409 only with `rivals=false` | The 409 was [a bug](bugs/backup-with-three-contents-does-not-restore.md). It must now count, and `ManyContentsTest` has the bound |
| `TrialTest`, `WaitTest`, `ListRoomTest` | took over cases of other classes | `TrialTest` has slowness beside a dead node again |

## Tests that had not been seen to fail

| with this taken out | fails |
| --- | --- |
| the gentle start | 2 of `LatencyPaceTest`'s 18 cases |
| the cap by latency | 13 of them |
| the wait of batches in a partition | `PartedSurgeTest` |

## The system tests on two cores

One run at d59876d, on a machine whose load average reached 80, took 64 minutes. Of 131 tests one was skipped, and two failed:

- `FullListStoreIT` met [the 503 after a heal](bugs/partition-overfills-list-store.md). Its two fills also take 350 s now, since a partition slows them.
- `UpgradeIT`'s cluster of 0.5.0 did not have all its nodes answer within two minutes of its start, before any upgrade. That case had passed on four cores.

## Release 0.6.1

An independent check, by a model, read every change to an existing test through 8fc8331.

| test | change | verdict |
| --- | --- | --- |
| `SlowClientsTest` | asked again for a first page that timed out | a loosening, so it was [undone](bugs/slow-clients-test-fails-on-a-starved-machine.md) |
| `OldLogsTest` | its set-up waits for any replica, and not for the third | acceptable: the seed, limit and assertion are the same |
| `LiveBatchesTest` | its gateway reports after the tick. One new case's bound was eased by 2% | the cases of 0.6.0 are intact |
| `SlowCatchUpTest` | runs its sixth case, as expected to fail | the other cases are intact |

`ArchiveScenariosTest.aMoveARollbackAnExportAndAnEmptyReplicaReadTheArchive` failed from c7ccbc3 to 7cfa091, with five local segments where it allows four.
It passes again, unchanged, but only since later commits gave its seed another course. It counts at one moment while clients write, and the cause was not sought further.

## Release 0.7.0

An independent check, by a model, read every change to an existing test, checker or fault script.

| test | change | verdict |
| --- | --- | --- |
| the checker, on rivals | lifts its bar [while a side serves on old disks](bugs/chaos-forbids-a-rival-taken-on-old-disks.md) | as strict |
| the checker, on refreshes | allows [a busy feed's 410](bugs/chaos-forbids-the-reload-of-a-busy-feed.md) | it allows one more answer, which the manual documents |
| `LargeClusterTest`, the calls of a page | Its cluster file now turns the hot sets off. It still requires exactly eight gathers | Any bound for a page that misses a hot set. Feeds then have no tags, so such a page makes 16 gathers where it made 8, and no test pins that |
| `bench`'s probes | count a late post without `Feedshift-Behind` apart | stricter |
| `ArchiveScenariosTest` | replaces its count of local segments, as below | accepted |
| `SlowClientsTest` | no longer passes over 503s for a timeout. [Its fake store was the cause](bugs/slow-clients-test-fails-on-a-starved-machine.md) | stricter |
| `BatcherTokensTest` | loses the case in which a loss ends after a minute, which demanded the bug | stricter, by three new cases |
| `ReadPathTest` | a frozen log replica may slow no page, where it could slow four | stricter |
| `LargeClusterTest` | allows exactly 8 gathers and 1 or 2 calls for the row, where it allowed 9 calls | looser by the tied call, which is the design |
| `DeployPlannerTest` | has 41 machines and 7 gateways, for the spare | as exact |
| `ArchitectureTest` | lets `gateway` use `views`, and `harness` use the client's choice of gateways | looser by design |
| `StoredClusterTest` | checks the row files and the log with hot sets off, and gains a case with them on | as strict. A set would answer in the files' place |
| `running_nodes_keep_a_fork_of_equal_length` | makes its first history in a partition too, and begins with a new cluster if the terms do not match | as strict. Its set-up failed on 0.6.1 too, since control recorded one more thing with the link up. Eras now catch this fork first, so it no longer proves its own fix alone |
| every simulated cluster | its gateways draw a hot set of up to 1 MiB, or none | the checks are the same, but every seed takes another course |
| `DashboardIT`, `UpgradeIT`, `TransferTest`, `AdvancerTest` | use the `watch` token, name the data center, or advance as the role does | as strict |

**The hot set can hide a store's fault from any check that reads pages,** since posts and counters now mostly come from the set. `StoredClusterTest` and the scripts that use `proof_lib.Linked` itself now turn the sets off. The other scripts, and `bench`'s final check, still read through them.

`ArchiveScenariosTest` was wrong. A segment stays until the index has saved it and the other side has its events, which took up to 1.2 s.
The random clients write spells of 32 KB texts, and each fills a segment of 4 KiB. Sampled 100 times in each of 16 seeds, 0 to 16% of the moments had more than four, and the excess was gone within 200 ms after the writes stopped.
The test now requires that every segment beyond the newest three has left 2 s later, and that at most four lack a long text. Its seeds, timing and workload are unchanged. On three seeds the old rule failed at 33 of 300 moments, and the new one at none.
A first new rule counted a segment's age from its creation, and made the post directory's saves look late. Making those earlier did not cure it, and was dropped.

## Release 0.8.0

A model that had not written these changes judged each from its diff.

| test | change | verdict |
| --- | --- | --- |
| the checker | gives a partition that is recorded as overloaded the specification's longer catch-up | as strict, since no earlier test records one |
| `SlowCatchUpTest` | a catch-up that gains must go on serving | as strict |
| `NarrowLinkTest`, `ShippingTest` | one case of each waits for its set-up, where it raced with it | as strict |
| `ReadsIT`, `UpgradeIT`, `FullListStoreIT` | the first also runs on `dev`, and the others start earlier | as strict |
| `ExportCheck` | takes an erased line for its original, and demands the post's delete in the same chain of exports | as strict |
| `StoredClusterTest` | finds the same byte of a manifest from its start | as strict |
| simulated runs | seeds of ten digits or more also purge | as strict |
| `ParticipantsTest` | two cases freeze the list node, where they restarted it empty | as strict for a silent node, and [looser on purpose](lost-list-machine.md#the-wait-for-a-witness) for one that is rebuilt. A first version dropped the wait for both, and was refused |
| `StoreCopiesTest` | its tests of ties use the cut's call | as strict, less one test of deleted code |
| `ReadPathTest` | a frozen log replica may again slow four pages, as in 0.6.1 | **looser on purpose,** since the third call for own writes is gone |
| `LatencyPaceTest`, `DiskPaceTest` | deleted with their classes | **looser.** No test now bounds a move's harm to acknowledgements |
| `DiskTurnsTest` | tests time slots | it had lost its case of paced work beside constant merges, which is back unchanged |
| `PipelinedWritesTest` | records its faults, which it never did. One seed had failed on a write's 503 at its leader's power loss | **looser in one way:** that 503 now passes during a fault and for 3 s after, as the promises allow. Any other failed call still fails it |
| `UpgradeIT` | gains a case for 0.7.0, which does not refuse a `watch` token | as strict |

## Release 0.9.0

Someone who had not written a change gave each verdict, by reading its diff.

| test | change | verdict |
| --- | --- | --- |
| `FlowControlTest`, `PopularRunsTest`, `WriteFlowTest`, and `LaneTest` for `LiveBatchesTest` | ported to the new flow control | as strict, after three looser versions were refused |
| `partition_lib.py`, `PartedSurgeTest`, the partition cases of `LiveBatchesTest`, two `Batcher` cases of `WriteFlowTest` | a catch-up may take twice the partition's length in place of 11 s, but no call may fail | **looser in time,** since live writes are no longer slowed in a partition |
| `CutPlannerTest` | a backlog of 200,000 must be admitted within 5 s, where half of it had to be in one cut | accepted as a change of design |
| `gateway_started_in_a_catch_up_refuses_reads` | paces its follows, as 0.8.0's own throttle did | as strict. It still fails on 0.8.0 |
| `many_live_writers_outlast_a_partitions_catch_up` | passed on 0.8.0 | **it fails now, and is a known issue** |
| `DeployPlannerTest` | a page may call 10 content nodes in place of 8, on 500 one-core machines | **looser on purpose,** since an eighth of the content does not fit 4 GiB. Its test of their memory is stricter |
| `ClusterFileTest` | no longer refuses a side with no list node | dropped rightly. `deploy` and a node's start now have that check |
| `ForecastTest`, `AdvancerTest`, `LedgerTest`, `AdminTest`, `OperationsTest`, `OpenApiIT` | follow new rates, fields and calls | as strict |
| the simulation's `Diary`, `Purges`, `Operator` and `StaleReader` | know seats and second moves, and match whole node names | as strict |
| `PresorterTest`, `RelaysTest`, `HeadroomTest`, `JoinedSessionsTest`, control's `Bench`, the history checker | fixtures follow the code, or know the views | as strict |
| `DashboardIT`, `UpgradeIT` | more cases | stricter |
| `Nemesis` | also restarts nodes cleanly | its checks and each old fault's chance are the same, but **every fixed seed now draws other faults** |
| `Thousand` | has 488 machines a side in place of 500 | **slightly looser.** Its author had not named the change |
| `StoredClusterTest` | sorts the stored clusters by number. By name, `10.zip` came before `2.zip`, so one case left out the new cluster and took one with row files of version 1 | the same checks, now also of `10.zip`. Only its author has judged this |

## Release 0.9.1

A model that had not written a change gave each verdict.

| test | change | verdict |
| --- | --- | --- |
| `frozen_survivor_halts_the_refilled_side` | its set-up drops the frozen leader's packets | as strict. It still fails on 0.4.0 |
| `LogSeatsTest` | a refill reads stranded logs with no step by the operator | as strict on the outcome |
| the clients' scripted gateways | answer `/readyz` | as strict |
| `ReadLimitsTest`, `ReadsIT`, `ClientIT` | an empty first page has a `top` | as strict |
| `LostListNodeTest` | holds two row nodes back until the loss. It had failed 4 of 20 seeds on 0.9.0 | as strict, but it no longer covers a loss after all builds have begun, which cannot give way |
| `ErasedTextTest` | a text of 8 bytes is erased | stricter |
| `copy_of_a_cluster_erases_the_originals_posts` | follows the advice of a refusal | as strict |
| `archive_move_keeps_a_log_node_unready` | follows the new steps for moving an archive | **weaker,** since those leave out its trigger |
| `ShadowReadsTest`, the copy that falls behind | allows a lost transfer two timeouts, as the wire protocol does, and also checks the cut. It failed 2 of 40 seeds on 0.9.0, and 3 now | as strict on its purpose, but **up to 2.5 s looser on timing.** The old test was wrong |
| `purge_skips_the_archive_of_a_called_off_log_node` | holds the new file back from one node, since its set-up raced with the move of the seat | the old set-up was wrong. The reader asked for a wait for that file, which it now has. It still fails on 0.9.0 |
| `LostWritesTest` | runs its 500 seeds again with deeper losses | stricter. The old run draws the same steps. The new one left out two restores with no write between them |
| `ViewScenariosTest`, `ExportChunksTest`, `ReadServiceTest`, `OldLogFoldersTest`, `RedisApp` | set-up moved into helpers for new cases, or only a comment changed | as strict. The old cases have the same steps and assertions |
| `DevServer` | waits for no printed token if it was given one | as strict. Only a new case gives one |

## Release 0.9.2

A model that wrote none of these changes judged each changed or removed line by reading, and ran nothing.

| test | change | verdict |
| --- | --- | --- |
| the simulation's `Cluster`, at a node's start | any I/O error counts as a refusal to start if the disk has a refill's order. It used to fail the run as a crash | **weaker,** in every run with a refill. It is meant for a full disk, but does not check that the disk is full. A node that never starts still fails the run. As this verdict advised, it now passes only for a full disk |
| `PlantedBugsTest` | its random runs pass over a seed that fails on wrong posts after the newest disks return | **slightly weaker.** Each plant must still be found with the same messages in 100 seeds. But that failure used to fail the test, and all four plants now pass over it, though only one strips the checksums. As this verdict advised, only that one now does |
| `PairingTest`, `TwoSides` | the source is vouched for before a refill has to bring the sides together | **weaker on purpose.** A refill need no longer end without `vouch` if its source is unchecked, which was [a bug](bugs/refill-trusts-a-source-on-old-disks.md). The other rules and the depth are the same. This model does not require that such a refill waits, which is left to `OldSourceTest` |
| `LostWritesTest`, `batcher.test.js` | their models also draw two restores with no write between them | stricter, with the same seeds |
| `Trial` | random runs end by reading past the hot sets. Seeds of 13 digits or more play overlapping procedures | stricter. No earlier test has such a seed |
| `LogTap` | threads that a run starts log to its diary too | stricter |
| `DashboardIT`, `UpgradeIT` | more assertions, and an upgrade from 0.9.1. The browser's helpers moved unchanged | stricter |
| the rest of `Cluster`, and `Disks`, `Nemesis`, `Operator`, `Purges`, `Reseating`, `Resharding`, `StaleReader` and `Views` | know of added nodes, a lone side and one that is out of service. `Purges` excuses the deletes that a lost side may have had alone | as strict for all earlier tests, which take no side out of service and draw the same faults. Only the new runs use those excuses |
| the history checker: `Checker`, `Losses`, `ViewReads` | reads past the hot sets, and knows of a lone refill | as strict for earlier tests and `chaos`. **Weaker after a lone refill,** which only the overlapping runs record: it excuses, without end, the 409s of earlier sessions and the 400s of exports with `since` there, and it excuses 501s until each view serves again |
| `ErasureProceduresTest`, `shipped_proxies_serve_what_a_gateway_serves` | their helpers moved to files of their own | as strict: the same seed, cases, waits and assertions |
| `CatchUpTest` | its helper takes the other side's rate | as strict. The old cases pass the old rate |
| `ClusterFileTest` | spoils a file of format 3 in place of 2 | as strict |
| `ViewsRig` | names the post directory's earlier, public spread | as strict. Chosen ids still collide in it |
| control's `Bench`, `FakeStore` and `SimCluster`, `FakeCluster`, `SimulatedGateway`, `JsonBenchmark`, `ModelCluster`, `OpenApi` | fixtures follow new fields and calls, or are opened to new tests | as strict. No assertion changed |
| `LostListNodeTest` | a comment | as strict |
| `faults/open.txt` | loses six scripts, which must now pass, and gains six new ones | stricter. No script that had to pass in 0.9.1 is now expected to fail |

## Release 0.9.3

These verdicts are from two second readers, models that wrote none of the changes. The first read from f2695522 up to ef9ddda3, and ran only the script for nginx.
The other read [the later changes](#later-changes), ran nothing, and brought the first two rows up to date. A further model read [the last changes](#the-last-changes).

| test | change | verdict |
| --- | --- | --- |
| `InputFilesTest`, the cut gzip file | for a while required only the whole members before the cut, which was weaker and not justified. It requires every whole line again | as strict, since the case of 0.9.2 is back unchanged. A new case covers [bytes after a cut](bugs/torn-gzip-piece-saves-a-garbled-event.md) |
| `ShortTextsTest` | for a while required that an upgraded cluster erases the short text, and lacked two checks. [That fix was taken back](#the-erased-form-of-old-short-texts) | as strict, since the case of 0.9.2 is back unchanged: the status must tell of a text that has to stay, and other users' texts must go meanwhile |
| `batcher.test.js`, a loss is in an actor's tokens | calls `noteLossHeard` for user 2 before user 1's refused read, and no longer after it | **weaker.** In the old order, user 1 now gets a second 409, although the guide says that their home feed needs no further call. That is justified, since the client cannot tell that order from [one that hid a loss](bugs/friends-409-hides-a-batchers-loss.md). A new case required that 409. Since tokens name their actor, [other cases](#the-last-changes) tell the two orders apart, and forbid it |
| control's `Bench.checkNeededCopiesAreKept` | a failed shard may lack its disputed list copy until that is a holder again | **weaker,** and justified, since [that copy must stop answering](bugs/wrong-list-copy-serves-on.md). The excuse is wider than the fix: it has no time limit, and holds if a row copy agrees or for a second replay. Only `ServingListCopyTest` checks those three, and it [no longer requires](#the-last-changes) that such an outage ends by itself |
| `shipped_nginx_counts_new_events_as_duplicates` | a real cluster with two log nodes down replaces the stand-in gateways | as strict, and justified, since the fix is partly in the gateway. The receipts must still add up to the new events. It passes now, and fails on 0.9.2 with 26 saved of 50. The old script would still fail, and so would a gateway of 0.9.2 behind the new file |
| `clients_count_new_events_as_duplicates` | starts over on two cores and then on one, if no write got 429 half way | as strict, and justified. It repeats only a run that missed its trigger. A wrong count fails at once, and three misses are no pass |
| `SidesStory`, `Disks` | old disks come only from copies that hold that side, so some seeds with a join draw another copy | as strict, and justified. A copy from before the join put nothing back, and the story then took stale disks for the newest |
| `SidesStory`, `SideCommands` | an abandoned side must stay so even if its refill was not yet accepted. `abandon` also calls off refills | stricter |
| `ShrinkerTest` | reads the sizes through the shrinker's own descriptor | as strict, with the same four sizes. It is justified, since the test's own reader would now keep the file whole |
| `StoreCopiesTest` | its tied call is the one for own writes, in place of the one for the cut | as strict, with the same bounds. The cut's tie is left to `ReadPathTest`, whose frozen log node is a control node too |
| `ChosenMarksTest` | is no longer expected to fail, and goes through a cursor | stricter. It also states that marks without a salt still collide, as in a rolling upgrade. `RefreshTest` shows that gateways draw one |
| the checker's `Losses` | a lone refill excuses only tokens from before its end, and a session only until its first 409 there | stricter. Whatever it excuses now, it excused before |
| `ReadPathTest`, `WriteFlowTest` | a frozen log replica may slow no page, where it could slow four. Dear posts get 3,700 to 4,200 ms and dear follows 3,700 to 4,600, where they got from 3,000 to 4,200 and 5,000 | stricter. The follows' bound of 4,200 ms is a new case that is expected to fail |
| `StaleRefillTest` | its two expected failures must now pass, with more cases and checks | stricter |
| `TwoSides`, `FakeStore`, `TestGroup`, `SimObjectStore`, `stand_in_gateways_lib` and all other changed tests | gain cases, or follow new fields and calls | as strict. The old cases keep their steps, seeds and assertions |

### Later changes

These are the changes from ef9ddda3 up to 9c33ae46, and those that come with the fix for [old log disks that answer readers](bugs/old-log-disks-answer-while-the-newest-come-back.md). That fix was read before it was merged.

| test | change | verdict |
| --- | --- | --- |
| `Purges.await`, `SidesStory` and `Cluster`, with the new `LostClaims` | the simulated operator deletes a side's claims if a purge asks for it, after a lone side's old disks have renewed them. Such a purge had to end by itself | **weaker.** [Seed -1000000008051](runs/overlapping-procedures.md#a-purge-that-rightly-waited) passes by this step, and the product is unchanged. It is justified, with [some reservations](#the-deletion-of-claims) |
| `LostDisksTest`, replicas that are known to be short | is no longer expected to fail, but control now stops and serves again first, with and without a restart of the replicas | **weaker in its steps,** and stricter in its checks. The old form would still fail. The stop is justified, since the failing seed had one, and a replica that merely lags is short too. No test then showed what remains. A replica that missed the stop has since got a case that is expected to fail. It checks only `saved`, though the fix also covers own writes and lookups |
| `ErasedTextTest`, a text that was saved without room | is deleted, with the erased form that it tested | **weaker than at ef9ddda3,** and the same as in 0.9.2. It is justified. The bug is a known issue again, and `purge_leaves_short_texts_of_an_earlier_release` is back among the open scripts |
| `gzip_with_a_lost_block_saves_garbled_events` | was adopted and then dropped | no check is lost. By [the bug's record](bugs/gzip-with-a-lost-block-passes-for-cut.md), its search finds no harmful file, so it ends before any import. That search uses only zlib, so no fix can affect it. `GzipEndingTest` checks the rule on random bytes, and not through a real import |
| `SecondMoveTest` | its case of a source with only old copies is no longer expected to fail, and must also reach `failed`. This came before ef9ddda3 | stricter, with the same steps and 20 s. The cases of 0.9.2 are unchanged |
| `CopiedClusterTest` | gains three cases. A pause moves into a helper, and an earlier release's probes all go through the first log node's connection | as strict. The old cases keep their 75 s, the probes' keys and bytes, and their assertions |
| `BatcherOutageTest`, `ScriptedGateway` | the archive's refusal comes as 429 as well as 503 | stricter |
| `faults/open.txt` | four scripts leave the list, and four enter it | stricter for those that leave. Those that enter are in the README's known issues |
| `ShrinkerTest`, `ServingListCopyTest`, the log's `TestCluster` and all other changed tests | gain cases, of which some show open bugs, or share a helper with a new case | as strict. The old cases keep their steps, limits, seeds and assertions |

### The deletion of claims

The step is justified, since the nodes cannot tell this state from a drill beside a restored original. Taking the claims by themselves could then destroy the original's posts.
It draws no random number. A purge still has five minutes, and the search for texts after it is unchanged. A wait for claims still fails a run in which no lone side's old disks have left it fewer than two owners.

- The excuse is wider than its cause. Once it holds, each side may have its claims deleted once, at any later time in the run and whatever made it ask. That could hide a second fault.
- The sentence in `docs/archive.md` that names this case is new in 0.9.3. Deleted texts stay in the archive until an operator acts, with no deadline, and the README's known issues did not list that at 9c33ae46. `LostClaimsTest` shows the wait.

### The script for generated clients

`generated_java_client_cannot_steer` now names the version of the Maven plugin that copies the generator. A third reader, a model, finds it **as strict, and justified.** It noted that the script still needs what `GeneratedClientsIT` has fetched.

### The erased form of old short texts

[This form](bugs/purge-leaves-a-short-text.md) was **taken back before the release** (36e181bc). The first reader had found it within the specification, though it kept nothing secret: a log node worked the exact text out in about a millisecond.
By reading, one old or absent replica also stopped a whole pass at the first such text, so that later texts of any length stayed too. As in 0.9.2, a purge now erases everything else, and is never `done` while such a text stays.

One finding holds for the other erased forms too. The specification lets "a hash" stay, and does not name the CRC, which makes any search 2^32 times shorter.
`docs/erasure.md` now says why the checksum stays, and that any text of up to 8 bytes can be found.

### A falling backlog as gain

The second reader finds [that fix of 0.9.2](bugs/catch-up-after-a-flood-is-taken-for-too-slow.md) **within the rule on freshness, on the wider of two readings.** The rule does not say in what a catch-up must gain half a second each second.
The new measure asks that the backlog shrinks each second by half a second of the partition's writes. Both measures end the catch-up within twice the partition's length and 9 s.
A standstill of 3 s still gives 503, and answers carry `Feedshift-Behind` throughout.

If gain means the age of what is shown, the fix is outside the rule. In one case of `CatchUpTest`, that age grows from 60 to 120 s while the side serves.
So the fix eased the criterion, and made nothing faster. `docs/guarantees.md` and the README state both measures, but the specification does not.

### The last changes

These are the changes from c16f491e up to 46a34783, and the recorded messages. Their reader, a model, wrote none of them and ran no test.
It also compared each adopted script with the one that first showed the bug.

| test | change | verdict |
| --- | --- | --- |
| `cut_gzip_that_ends_like_text_saves_nothing` | passes over cuts that end in words, or in 12 or more printable bytes. The original took the last run of 8 or more | **weaker, and not justified as a test of the promise that it quotes.** Its filter copies the product's rule, so it avoids the cuts that still fail. The original's promise is still broken for about one cut in 10,000. `docs/importing.md` now says so, but a weaker promise is no fix. No test is expected to fail for it, and the README does not list it |
| `GzipEndingTest`, a mere cut | is new, and allows 74 refusals in 500,000 cuts | it guards the gain from 192 to 58. Its bound is fitted to that result, since the promise asks for none |
| `cut_gzip_pieces_from_a_pipe_lose_their_whole_lines` | has 2,000 events in its first piece, where the original had 1,500. It drops the remark that some sizes hide the bug | as strict in its check, but **the new workload has no recorded reason.** Only the original is recorded as failing without the fix. A new case of `InputFilesTest` covers the cause |
| `StuckPurgeTest`, a side that does not show the deletes | cuts the mirror, where it first paused that side's stores after an earlier purge | as strict in its checks, but **the change of fault has no recorded reason.** A cut mirror does hold the deletes back. No case now shows what a purge says while the other side's stores are paused |
| `ServingListCopyTest`, wrong row copies | required that the list copy serves again by itself. It now requires `blocked`, and an operator's `start` or `rollback` | **weaker** in availability. It is justified, since control cannot tell this from [a list node that always builds wrongly](bugs/wrong-list-copy-serves-on.md#a-list-node-that-builds-wrongly-every-time), and that cost is recorded. The outage must end within 3 s of `start`, and 50 ms of `rollback` |
| `ServingListCopyTest`, the wait for a replay, and the control of `start_after_a_mismatch_lets_wrong_rows_take_over` | wait until the copy is rebuilt or the shard is `blocked`, and no longer for a right answer | **slightly weaker,** and justified by the same bar. Wrong rows still must not take over, and the script's main run is unchanged |
| `ServingListCopyTest`, all other cases | a node that always builds wrongly must now lose its reads, also under a new leader. A copy counts as serving only if it is not barred | stricter |
| `shipped_proxies_serve_what_a_gateway_serves` | gains a paused export from a stand-in, in place of the script that found [the bug](bugs/shipped-nginx-breaks-a-large-slow-export.md) | stricter than before, but **weaker than that script,** which was never run on the fix. Its seven minutes justify leaving it out, but not skipping that one run. The reader pauses for seconds, so nothing checks nginx's longer wait for it |
| `archive_down_blind_to_failed_uploads` | its bucket now lists its objects, and an upload must have been refused | stricter, and justified. The old form failed on a real fault, and [the product was fixed](bugs/unlistable-archive-raises-no-alarm.md). A new script keeps a bucket that cannot be listed. It accepts an alarm, though 0.9.2 archived there |
| `BatcherTokensTest`, `batcher.test.js` | compare a token's text without its mark. Two expected failures in each must now pass | stricter. The Java cases also check that the mark names the actor |
| `batcher.test.js`, a renewed token | gives each user their own marked token, where all used one bare text | as strict, and justified, since an app now gets such tokens. The note follows the other user's read, which is the harder order, and a borrowed token is added |
| `one_users_note_gives_another_a_second_409` | compares only the tokens' first parts, and leaves `faults/open.txt` | stricter. That comparison is only printed, and the verdict is unchanged |
| `chain_from_before_the_upgrade_never_gets_a_salt` | builds 0.9.2 by itself, and enters `faults/open.txt` | as strict as the original. The README's table of open scripts lacked it at 46a34783 |
| the other six adopted scripts | are unchanged, are wrapped anew, or take their links from `proof_lib` | as strict. The moved links are the same code |
| `messages/version-2.txt` | is recorded anew, for the first time since 0.6.0 | stricter. Each of the 234 old lines is kept or begins a new line, so 45 records and enums only grew at their end. Another 117 lines are new. The file had not guarded those additions in the releases between |
| `ClaimKeeperTest`, `BatcherOutageTest`, `SessionsTest`, `LostWritesTest`, the clients' scripted gateways, `lost_lib` and all other changed tests | gain cases, share a helper, or follow the marks and the probe for the history | as strict. The old cases keep their steps, limits, seeds and assertions |

The new cases that are expected to fail each state the right outcome, and skip while it is missing. So none of them can fail on the bug that it shows. Some check less than their names say.

| test | change | verdict |
| --- | --- | --- |
| `BatcherTokensTest` and `batcher.test.js`, `ChosenMarksTest`, `RefreshTest`, `LostDisksTest`, `CutPlannerTest`, `FlowControlTest` | gain one such case each | each checks its promise. The last two do so in a model, with the bounds of the cases beside them |
| `SecondMoveTest`, `MismatchTest`, `ServingListCopyTest`, `RefillMarkTest` | gain five such cases | each checks control's decision, and makes no read and no refill. `oneShardCutsOverAlone` skips on any refusal. The case of a tie damages whole copies, so it does not show that only the view is wrong |
| `AbandonedSideTest`, `ReplacedMachineTest` | require that a write does not get 200 | each checks its promise, but would also pass on an unrelated error. By their own comments, a right side in a partition looks the same, so neither can pass while it must take writes |
| `LostClaimsTest`, the newest disks | requires that the status does not name the claims after 8 s | **it does not check its promise.** Its name says that the disks erase, but it neither waits for the purge nor searches for the text. Another wording of the status would make it pass |

What followed from these verdicts:

- The README's known issues were brought up to date.
- `GzipEndingTest` has a case that allows no refusal, and is expected to fail.
- The original script of the slow export ran once on the fix, and passed.
- The case of `LostClaimsTest` now searches all files for the text after 20 s. Without the old disks, the same steps erased it in that time.
- The first form of `StuckPurgeTest`'s case was run again. With the west's stores paused, the east's purge is simply `done`, so that fault never caused the wait.

## Release 0.10.0

A model that wrote none of them read every line that was removed from a test or fault script between d4d8c244 and 4ef72c62, and what took its place. Cases that were only added are not listed.

### Looser at first, and made strict again

| test | what had changed | now |
| --- | --- | --- |
| `ClaimKeeperTest`, `HiddenArchiveTest`, and eleven cases of `CopiedClusterTest` | They were deleted with the claims. Nothing tested a hidden bucket, a hanging archive, the upgrade, or erasure in a copy of the archive | `OwnerKeysTest`, `StuckPurgeTest` and `CopiedClusterTest` have those. A folder that is mounted late has only a fault script |
| `RenewalTest`, `StepChecksumsTest`, and the cases for old totals in `SecondMoveTest` and `ArbiterTest` | They were deleted with the excuse for old totals, and nothing in `bin/test` touched the replay that replaces it | `RowStorageTest` and `SavedFetchTest` do |
| `SessionErasTest` | After a 409 it kept the old token, where it had gone on with the answer's | The answer's token must go on too |
| `CutPlannerTest`, `ControlStateTest` | The first told the planner to wait by itself, so it passed even if no leader did. The second no longer required parts after a mere outage of control | `FirstCutTest` has both in a whole cluster |
| `upgrade_cannot_go_on_after_a_list_node_has_barred_the_old_rows` | The feed got 60 s in place of 5 | 5 s |

### Changed because the promise has changed

| test | change | verdict |
| --- | --- | --- |
| `ServingListCopyTest`, and `sick_rows_that_return_undo_a_rollback`, which is now `plain_rollback_lets_an_outvoted_list_copy_serve` | A list copy that returning row copies outvote had to serve on. It must now stop until `--trust-list` | Reversed on purpose, and as exact. An operator who rolled back from sick row nodes needs that flag when they return |
| `GzipEndingTest`, two cases of `InputFilesTest`, and both `cut_gzip_` scripts | A cut gzip member had to give its whole lines. It must now give none, and name `gunzip -c` | The old promise let a flipped bit save a false event. The scripts still require every whole line by the new way |
| `InputFilesTest`, `BackupIT` | An export without a checksum needs `--partial` | Stricter |
| `AbandonedSideTest`, `SurvivorTest`, `ErasureProceduresTest`, and two scripts of `abandon` | They give `--show-rest` before they require the mirrored events | As strict. `HeldEventsTest` covers the default |
| `LogArchiveIT`, `LostClaimsTest`, `CopiedClusterTest`, and the archive's scripts | They run `archive claim` where a purge had to end unaided, or after a deletion of the claims | Looser by that one command, which the proof below requires. The simulated operator never claims while the key's first holder runs, so a key that is lost needlessly still fails a story |
| `FullListTest`, `ListRoomTest` | Their figures are shares of the memory and the overflow, and one fills the store with 170 rounds in place of 80 | As strict. The capacity has doubled |
| `ErasureProceduresTest`, `ErasureScenariosTest`, `StoredClusterTest` | Erasure and eras no longer wait for a node that may be old | Reversed, since no such node can run. A purge is still not done while one of its own nodes is away |
| `ErasureScenariosTest` | `waiting` is 60 for 30 posts with one edit each | It now counts texts, as promised |
| `ReplacedMachineTest` | A higher generation no longer brings back a token that was removed by hand | Stricter |
| Four scripts that replace a whole data center | They give `--accept-loss` | As strict |
| `verify_lifts_the_wait_for_a_list_copys_replay` | Its set-up waits for the rollback's goal, and not for `idle` | As strict. A barred shard no longer becomes idle |
| `redis_copy_trips_over_the_apps_other_keys` | Its control has no unknown set | As strict. The copy now refuses any |

### Deleted with what they tested

These ran a program older than 0.9.3 beside the current one. The handshake now refuses that, which `OlderPeersTest` requires.

- `OutdatedStoresTest` and `RefillMarkTest`, and cases of `SeatMovesTest`, `ArbiterTest`, `ShortTextsTest`, `ViewScenariosTest`, `ChosenIdsTest`, `ErasedPastTest` and `SessionHistoryTest`.
- `UpgradeIT`'s ten rolling upgrades. It has one from 0.9.3 under traffic, and stopped ones from 0.2.0 and 0.9.0. So the folders of the other releases are opened only in `StoredClusterTest`, and not on real processes.
- The rolling part of the scripts that begin on 0.8.0 to 0.9.1. They now stop all nodes or begin on 0.9.3, and so no longer judge reads during such an upgrade.

### As strict, or stricter

- The expected failures of `LostDisksTest`, `RemainsTest`, `StaleRefillTest`, `SessionErasTest`, `CutPlannerTest`, `MismatchTest`, `ChosenIdsTest`, `ChosenMarksTest`, `ErasureDeadlinesTest`, `ErasedPastTest`, `BatcherTokensTest` and one of `RefreshTest` became assertions.
- The other expected failures keep their conditions, and now fail the build once they pass.
- `PairingTest` lost an excuse, and the simulated operator no longer deletes damaged objects.
- `DeployPlannerTest`, `BalancerTest`, `FillerTest`, `SlowShardTest`, `ImpliedDeletesTest`, `RedisMoveIT` and the tests of the TypeScript batcher follow a changed interface.
- `controls_old_disks_show_partitions_one_by_one` thaws its frozen node after 15 s, since the first cut now waits for it. This reader did not run it on 0.9.3 in that form.

### The proofs

| claim | its test | verdict |
| --- | --- | --- |
| [No node can tell a copy of its cluster from a restart](archive-owner-key.md) | `CopiedClusterTest` | Sound for an archive with readable texts, which is the assumption that it states |
| [An abandoned side that hears nothing cannot be stopped](islands.md) | `AbandonedSideTest` | Sound. The test requires the acknowledgement, the stop at the heal, and the event on both sides after the refill |
| [Nor can two replaced machines](islands.md) | `ReplacedMachineTest` | Sound only because writes go on while control is down, which is a choice, as the entry says. The guard of `nodes replace` keeps the default safe |
| [Only an operator can decide about held events](held-events.md) | `HeldEventsTest` | Sound. Their number has no bound, and refusing writes without control would give it none either |
| [A lone copy cannot be checked](limits-of-verification.md) | `ServingListCopyTest` | Sound while nothing but the stores builds a copy. The test plays both runs |
| [A copy can go wrong after any verification](limits-of-verification.md) | `DailyVerificationTest` | Sound. The day's bound does not hold for a shard without row copies, or for one that misses its turn |
| [A partition without a majority must stop reads](limits-of-verification.md) | `LostMajorityTest` | Sound for pages and for a post's counters. The entry says which reads it does not cover |

[Old short texts](old-short-texts.md) and [clocks that are all fast](refresh-clocks.md) have no proof, claim none, and stay known issues.

### Three upgrade scripts, read later

A model that wrote none of them compared each with its form at 6846099f. All three pass on 9460e999.

| script | change | verdict |
| --- | --- | --- |
| `refilled_side_that_missed_the_upgrade_refuses_repeats`, which is now `abandoned_side_that_missed_the_upgrade` | It begins on 0.9.3, since no older node can run beside this release | Stricter. It passed if the refill was refused, or if a repeat got 200. It now requires both, that no log is set aside, and three duplicates on each side. It no longer requires that the refusal names a release |
| `side_refilled_after_the_upgrade_counts_as_a_copy` | It begins on 0.9.3, and runs `archive claim` for both sides | Looser by that command, like the archive's other scripts. It shows that a refilled side can be claimed and purged, and no longer that it becomes an owner unaided |
| `colliding_likes_stop_reads_in_the_upgrade` | It stops all nodes, and then requires a verification and one read. It had read all through a rolling restart | As strict for the cause, since it compares the digests of 0.9.0's copies with a new one. Looser for reads in a rolling restart. Its earlier form, begun on 0.9.3, passed once on 9460e999: none of 113 reads failed |

## Release 0.11.0

A model that wrote none of them read the changes to existing tests and fault scripts between 9460e999 and 03de36d6, and two later ones in `SafeMoveTest` and `ChangingMachinesTest`. Of the history checker, it read the rules that a change could loosen, and not the new claims. It judged by reading, and planted no bug. Cases that were only added are not listed.

### Looser

Each follows a change of the product. None concerns a lost event or a wrong answer.

| test | change | what is no longer required |
| --- | --- | --- |
| `StandingTest`, the starved gateway | It is back after 5 s and has its whole share after 7, where it had 2.5 | A quick return. It must still stand aside within a second |
| `StandingTest`, the gateway that fills its hot set | Both waits are 3 s, where they were 0.5 and 1.5 | That it stands aside within half a second of the others' being warm |
| `StandingTest`, the gateway that is starved only under traffic | It is replaced by one that can take 40% of a share, and must settle between 20% and a whole one | Anything of a gateway that is starved by any traffic at all. The old case bounded how often it took some |
| `ThrottleTest.workOnAFullMachineGetsItsFloor`, and `HeadroomTest` | They are deleted with the pace that followed a machine's idle time | A least share of a full machine. `BackgroundPriorityTest` requires only that a starved idle thread gives up, which it does at a fiftieth |
| `HoldsAgainTest.thePlanCountsTheEntriesThatReferencesStandFor` | Its posts have random ids, times and restaurants. The bounds are the same | That the plan is within twice the disk that is used, for data that packs well. Its lower bound is stricter, since this data packs badly |
| `LongReadsTest.aRowStoreFreesSuchAFeedAlsoIfNobodyReadsIt` | It has 200 readers where it had 50. Under a quarter must still be left | Little. What rightly stays is now a smaller part, so more garbage could pass. It still fails if none is freed |
| The simulation's `Clients` | In runs that take the cluster version away, a 501 that names the upgrade stays out of the history | That this 501 ends with the upgrade, in those runs. They still fail if any of such a write was saved |

### Changed because the promise has changed

| test | change | verdict |
| --- | --- | --- |
| `ParticipantsTest`, the two long moves | The shards go on 17 s sooner, and the list node digests a second time for the late copy | As exact. The third copy's deadline from the start is the same |
| `ParticipantsTest.aNewLeaderVerifiesALateCopyAfresh` | It counts the list node's digests, and not a serving row node's | As strict |
| `ShadowTrafficCheckTest.aThirdCopyThatHasJustEndedItsDigestsIsTriedToo` | The other two copies digest for 1.2 s a shard | As strict. Otherwise the third would be left behind, which is another case |
| `StandingTest`'s three cases of the worst third | They require weights | Replaced on purpose. The weights must be in the order of the gateways' health, and have a least sum |
| Three cases of `BackgroundPaceTest` | Deleted with the gentle start, and with the status that named a node | Nothing is left for them to test |
| Three cases of `DiskTurnsTest`, and `ReplayPaceTest` | They test the shared clock and the fixed pace | As exact. The bound after a stall is now about 2 ms, where it was 250 |
| `RelaysTest.relaysOfferToDeriveOnlyForALogNodeThatIsShortOfTime` | Relays must now offer to derive every chunk | Reversed on purpose |
| `OverflowTest` | The overflow may have an eleventh extent | As strict. Data is still offered ten |
| `ForecastTest`, `SafeMoveTest`, `NodeMemoryTest`, `LocalPlanTest` and `ClusterVersionTest` | They use or expect other sizes, or the new version | As exact |
| `RefreshCheck` | A mute or a block between two pages allows 410 | The specification says so. Traffic without them is judged as before |

### As strict, or stricter

- `RaisedLimitTest` loads 3,200 posts where it loaded 1,600, since relays spare the log most of its work. Every bound is the same. The fetch must be as far from done before the raise, and has twice the data for the 5 s after it.
- `ChangingMachinesTest.aPauseStopsTheNewCopiesOfARebalanceButNoRepair` pauses once a copy is under way, and not after 3 s, by when that copy had ended. Its assertions are the same, and it now makes sure that the pause meets a running copy.
- `SharedDiskTest` has texts that do not pack, so that its copies are as large as they were.
- `Floors` keeps a session's counters under the session, and not under its viewer. Those were the same in all earlier traffic.
- Three scripts give `--list-copies 1`, so their clusters are what they were. On four cores, a local cluster still has one list copy by default.
- Every search for erased texts also unpacks the row files. Without that, the packing would have made those searches pass in vain.
- `FirstCutTest`'s expected failure became an assertion, and `UpgradeIT` also rolls from 0.10.0.
- `RelaysTest` allows 1.02 copies where it allowed 1.3. `WrittenBlocksTest`, `TrickleTest`, `Nemesis`, `Stall` and `starved_gateway_keeps_its_traffic` require more.
- The simulation no longer excuses the loss of a list node whose shards all have a spare.

Random runs now have a reader of the stream, a watcher, mutes and blocks. So each seed plays another story than before, and a seed that once failed no longer repeats that failure.

## Release 0.12.0

A model that wrote none of them read the changes to existing tests and fault scripts between e0206a83 and e90347cd, and the rules of the history checker that a change could loosen. It judged by reading, and planted no bug. Cases that were only added are not listed.

### Looser at first, and made strict again

`RefreshCheck` excused a 410 on a refresh's later page after any hide in the cluster. Random runs hide posts all the time, so hardly any needless 410 would have shown. It now also requires that the feed may have lost a post.
The stricter rule showed a needless 410 in the product, which aaf8ad03 removed.

### Looser

None concerns a lost event or a wrong answer.

| test | change | what is no longer required |
| --- | --- | --- |
| `UpgradeIT` | It rolls from 0.11.0, where it rolled from 0.10.0 | That 0.10.0 upgrades node by node. It still rolls from 0.9.3, and [one outside run](runs/checks-of-0.12.0.md) rolled from 0.10.0 |
| `RestartProofTest.aReplicaAsksAgainAfterARefusal` | The replica gets 2 s before its stop | That a refusal just before a stop is made good by that stop |
| `DiskTurnsTest.stallsInARowPauseEveryNodesWritesButNoRead` | It has eleven stalls, where it had one | That one stalled write pauses the others. A new case requires that rare stalls do not |
| `LargeClusterTest`, the calls of a page | Its cluster file now turns the hot sets off. It still requires exactly eight gathers | Any bound for a page that misses a hot set. Feeds then have no tags, so such a page makes 16 gathers where it made 8, and no test pins that |
| `bench`'s probes | `Feedshift-Behind` is also excused while a side serves no read, and for 10 s after | That only a planned cut explains the header. The run finds such outages in its own measurements, and still reports their failed reads. A stale answer without the header is never excused |
| `bench node`'s `PageReads`, and half of `RowPackingTest`'s seeds | An entry may come back with no tag | That stores keep tags. A wrong tag still fails |

### Changed because the promise has changed

| test | change | verdict |
| --- | --- | --- |
| `CleanStopTest`, now `RestartProofTest`, and `TwoOfThreeTest` | A reboot takes the place of a kill, which no longer stops a group | As strict. New cases put an old disk under a killed replica |
| `RestartProofTest`, the start that the giver misses | That start now makes promises, and the old disk must be refused after it | As strict where it matters. A start that promises nothing need not spend the proof |
| `ReplacedMachineTest` | The restart became a reboot, with every assertion. A further case has a crash, and leaves open whether the misled node is ready | As strict |
| `ParticipantsTest`, the two long moves | They end 3 s sooner | As exact |
| `ShadowTrafficCheckTest` | Shadow reads begin after a node's replay, and also go to a copy that is avoided | As exact. It now also requires that no digest is repeated |
| `FlowControlTest`, the full list store | A hide passes too | As exact |
| `ReplayPaceTest`, `ConfinementTest`, `ForecastTest`, `DeployPlannerTest`, `LogEntryVersionTest` and `ClusterVersionTest` | They expect other rates, sizes or versions | As exact |

### As strict, or stricter

- `PipelinedWritesTest` and `FoundFaultsTest` no longer allow a 503 at a change of leader, and check `saved`.
- `OnlyLiveCopiesTest` keeps the row copies half a second longer, and requires that the replayed list copy was compared with them.
- `RelaysTest` has the same bound on the log's bytes beside a slow node, and now a bound on the others' time.
- `TrailingCopyTest`'s starved node also loses its calls for changes, so that its copy trails on every seed. The assertions are the same.
- Five tests of a full list store have random ids, since ids that count up now pack too well to fill it. Their limits are the same.
- Three expected failures became assertions, in `FlowControlTest`, `SlowCatchUpTest` and `RefillStepsTest`, with the same bodies.
- `ArchitectureTest` lets `Acceptor` use sockets, as the class that it was split from does.
- The checker's rules for a post's presence moved from `Claims` to `Visibility`, and judge the earlier types as before.

Random runs now have comments and takedowns, so each seed plays another story than in 0.11.0.

### Later changes

Another model, which wrote none of them, read the changes to existing tests and fault scripts from e90347cd to f52a8eb3, and two older ones that had no second reader. It judged by reading.

| test | change | verdict |
| --- | --- | --- |
| `leader_acknowledges_only_what_its_disk_has` | A slow leader now hands over, so its spell ends when it logs that, and not at the last poll of its metric | As strict for each write, with the same delays, limit and load. It judges the writes of about 1.4 s where it judged 5, and none during the hand-over. A leader that skipped its own sync would fail on its first write |
| `SafeMoveTest` | It expects a peak of 10,383 MiB in place of 10,123 | As exact. A row copy now counts 0.8 of a list copy's bytes in place of 0.78, and the 10,000 MiB that must be too few and the 11,000 that must do are the same. It is the only change to this test since 0.11.0 |
| `GeneratedClientsIT`'s `App.java`, in 0.11.0 | Its call for counters has one more `null` | As strict, with the same expected lines. But it shows that a Java client that is generated anew needs an edit whenever a call gains a parameter |
| `ControlStateTest.theOtherSideGetsALargeCutInPartsUnlessItIsARefillsFirst` | It expects 24 parts where it expected 2 | As exact. It still checks every position, and that the refill's first cut stays whole |
| `RelaysTest`, the short replay | Its log declines whatever it may | Stricter |
| The simulation's slow syncs | They also delay a log node's background work | Stricter |
| `FlowModel` | It tells the planner of the stores' lag, as the controller does | No expectation has changed |
| `SeedsTest` | Its seeds may run side by side | The same seeds and assertions |
| `DashboardIT` | Three cases go on with further steps | Stricter |

The other changes only follow a moved class, a constructor or a renamed page, or move a fixture, as in `StarvedLeaderTest` and `NaiveViews`.

## Release 0.13.0

Three models that wrote none of them read the changes to existing tests and fault scripts between 4d89764b and 7e9b9892. They judged by reading, and planted no bug. Cases that were only added are not listed, unless they changed again or demand a bug.

### Not justified

| test | change | what it needs |
| --- | --- | --- |
| `restored_restart_proof_forgets_saved_events` | It takes the place of `snapshot_with_memory_forgets_saved_events`. It waits 4 s between the copy and the cut, and reads the counter once, where that script read it ten times if writes were taken | It is a fair test of the fix, but no replacement. The first script was not wrong, and [by the journal it still fails](lapsing-receipts.md#a-snapshot-with-memory). That script belongs in `faults/open.txt` |
| `RowStoreWatchTest.aMinorityOfGatewaysIsNotGoneBy` | This new case demands `FINE` when all row calls of one of two gateways fail, though its list calls take 5 ms | Release 0.12.0 sent the shards back, and the known issues list the new behavior as a bug. So it needs a test that is expected to fail, and not one that demands it |
| `TroubledMoveTest`, which is new | Its second version no longer requires over 128 MiB free on each shared disk. It checks only that a third copy stays off a short disk, in one stage of three. And only the first two row nodes can die, where any could | No reason is given for either, so the bound should come back or be explained. The test is otherwise stricter, since both troubles now meet the move, and it still allows no refused write |

The first script is back, in `faults/open.txt`, and the bound of 128 MiB is back in `TroubledMoveTest`. Only its first two row nodes can still die.
`RowStoreWatchTest` stays, since the specification says that one gateway's faults never move a shard. What is wrong there is that such a gateway stays ready, which `gateway_cut_off_from_the_stores_stays_ready` shows.

### Looser

| test | change | why it stays |
| --- | --- | --- |
| `Nemesis` | After a storm it waits up to 63 s more for replaced log or control nodes | A replacement must now outlast a receipt. But the wait also applies when no member lacks a proof, so it would hide a replacement that is slow for another reason |
| `RestartModelTest`, the second computer | The expected failure sought a lost commit with two entries. The passing test seeks two majorities with none | That is a fair stand-in, and the old rule must fail it. The search with the old bounds takes 108 s, and only the journal has it. `aProofOfAnEarlierStartMustNotSpareTheWait` runs only with `-Dcrashes=3` |
| `SidesStory` | If control dies first and shares processes with the log, the side's last writes need not be mirrored | The test was wrong, since those log nodes die with control. The case is now judged like a side that dies at once. A refill from the log's disks must still keep those writes |
| `FullListTest.anOverfilledNodeWhoseReadsFail...` | A shard may have no `detail`, if it has a live copy and answers a read of counters | The test was wrong, since a sound shard has nothing to explain. The seed, load and looks are the same. No page is read from such a shard |
| `RefreshTest.aFeedTooBusyToRemember...` | Three minutes pass, with little traffic, where all clocks jumped by that much | The jump stood for passing time, and now counts as fast clocks. The assertions are the same. No test requires that such a feed recovers at once after a jump |
| `ShadowReadsTest`, the new case of a cut-off gateway | The gateway now loses the list nodes too | Its first version demanded a cutover that failed reads. A further case requires that a gateway which reaches only the list store holds the cutover |
| `WatcherScenariosTest`, the new case of own writes | A read may take 200 ms, where its draft allowed 30 | It is stricter than the case that it replaces. But one read took 150 ms of simulated time, and nobody has traced why |
| `StarvedLeaderTest` | `otherGroupsKeepTheirLeader` is gone | It tested a switch that was removed |

### Changed because the promise has changed

| test | change | verdict |
| --- | --- | --- |
| `OverflowTest`, the disk that refuses | The disk is asked again, where it had to report more room | As strict. The old assertion pinned the bug, and no room is offered until a retry succeeds |
| `StreamScenariosTest` and `shipped_nginx_cuts_off_quiet_streams` | They get a position first, since `after=now` no longer waits | As strict, with the same waits |
| `WatchTest` and `watch.test.js`, which are new | A watcher opens again after any call of its session | As strict. They drop the token that joined a write's id with an older watcher's, and now refuse an event that the old answer sends after the write. The return from a fallback accepts any of the watcher's ids, but the fallback now keeps sending |
| `ReplayReadsTest` | It no longer checks that a declined read is dropped | That rule moved, and `SharedReadsTest` checks it. No test checks that a declinable chunk is given the short patience |

### As strict, or stricter

- `Folders.put` syncs only the files that it puts. Syncing the others set off their planted failures in the test itself.
- `WatcherScenariosTest`'s dead shard has 1,500 watchers where its first version had 40, and may also hang. The first 200 are compared one by one, and no other read may fail. Its case of quiet viewers delays the stores' reports in place of the log's, and passes on the old code too.
- `import_holds_back_an_open_pipe` allows no lost line, where it allowed one.
- Two expected failures became assertions, in `RefreshTest` and `CommentScenariosTest`, with the same bodies.
- `ListStoreTest`, `TransferTest`, `RestartProofTest` and `UpgradeIT` have further cases. `ViewsRig` and `BlockFilterTest` feed both forms of a block's mark.
- `HttpTest` shows earlier tests' writes before each test, and has the same assertions.

The other changes only follow a signature, a moved helper, a renamed case or the new version.

### The adopted scripts

A script compared the syntax trees of 73 adopted fault scripts with those of the independent tests that they came from, apart from docstrings and imports. No limit, timing or workload has changed.
64 are equal, eight use a renamed class with the same body, and one spells out its cluster's shape. The libraries of the scripts from the tests of 0.12.0 were compared too, and have only lost unused parts.
The one script that was left out is `snapshot_with_memory_forgets_saved_events`.

### The proofs

| claim | verdict |
| --- | --- |
| No system that goes on with two replicas of three survives a snapshot with memory | It holds for a process that is resumed, if the system has no witness outside its three machines. The guarantees leave that condition out, and [the journal](lapsing-receipts.md#a-snapshot-with-memory) has it. The general claim rests on the journal's two runs. `RestartModelTest` checks them for this Raft, with no clocks |
| The same, for a restored proof whose process starts anew | **Not shown.** That is the first script's case, and the model's runs with a snapshot have no restart. Requiring both peers after every restart would close it, and would stop a side after each crash beside a dead machine. So this loss is a chosen cost, and an open bug. The guarantees' reason, that the process looks paused, does not fit it |
| A copy of a cluster with its memory cannot always be noticed | It holds if the original has stood still since the snapshot, and the known issues claim no more. `LimitsOfErasureTest` shows the loss, but its equal traces follow from the equal seed, so the argument is [the journal's](archive-owner-key.md#a-copy-that-runs-with-the-originals-memory). It says nothing of an original that runs on |
| No format would hide an erased PIN | It holds while an exact resend gets 200 and other content does not. The test finds the PIN among 20 guesses, after no file has it. It does not cover 8 random bytes, as [the journal](guessable-texts.md) says |

### With the work on speed, and the pledges

A model that wrote none of them read the changes between c80d65c2 and 3611dfc8, and ran nothing.

| test | change | verdict |
| --- | --- | --- |
| `token_removed_by_hand_returns`, and its sibling for a replaced control | They watch a starting gateway from its first answer on, and no longer from the start of its process | Stricter. The first had failed in CI, where the gateway took over 8 s to listen, so the script saw no answer at all. That start costs 6 to 8 s of CPU, in 0.12.0 too, and was not the script's subject. The sibling used to pass if the gateway never answered |
| `RestartProofTest`, about 16 cases | The third member has been dead for 1.1 s, or cut off for 12 s, before the restart | Looser, by [the pledges' cost](pledges.md#what-it-costs). The cases that must refuse need it too, or they would pass for lack of a pledge |
| The same, a peer that dies after the stop, and a paused one | They now require the wait | Reversed, since that availability was given up. The known issues say so |
| The same, memory that is put back with its disk | It has a further row | Its rows now pass for lack of a pledge, so it no longer guards the stamp or the lost clock. Two cases were added for those afterwards, and fail without them |
| `RecoveryScenariosTest`, `PlantedBugsTest` | The same wait, and an assertion that the old disk stays out | Justified. The planted bug now fails that assertion, and no longer shows the loss from end to end |
| `ForecastTest`, `ShadowTrafficCheckTest` | A heavy trial takes 5.75 s, not 7.75, and a cutover follows the digests within 0.6 s | It follows [the design](split-builds.md#the-trial-and-the-digests). Two new cases keep the wait for slow copies, and for one that is left behind |
| `SparePaceTest`, `ReplayPaceTest` | The pace follows the idle share, and its least falls from 0.28 to 0.1 | A new rule, which is held as tightly |
| `BackgroundPriorityTest` | Workers keep their priority on a shared machine only below 16 cores | It has both sides of that limit |
| `DiskFaultsTest`, `RestartModelTest`, `RivalsInOldLogsTest`, `TwoListCopiesTest`, `refill_drops_an_acknowledged_rival_after_a_power_cut` | Further assertions or cases, and an expected failure that now passes | As strict, or stricter |

`ColdPageTest` bounds the gathers of a page that misses the hot set again, which no test had done since 0.12.0.
No script on real processes puts back a proof that holds a pledge. `RestartProofTest.aPledgedCopyOfMemoryLosesNoEntry` has that case.
