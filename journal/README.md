# The journal

One entry for each design decision: the problem, the options, what was measured and what went wrong. Each
entry begins by saying whether it still holds, and its figures are those of its time. The [docs](../docs/architecture.md) describe the present.

Where an entry speaks of the **specification** or of a **floor**, it means the behaviour and the figures that the project set out to reach. The [guarantees](../docs/guarantees.md), the [API](../docs/api.md) and the [performance page](../docs/performance.md) state them.

## The decisions that hold today

Read these first. Most other entries refine one of them.

1. **Every answer is computed at one cut of the log,** and a cutover is only a cut with a higher epoch: [cuts-and-epochs](cuts-and-epochs.md).
2. **A partition's leader decides what is a repeat,** before the event enters the log: [identities-at-the-leader](identities-at-the-leader.md).
3. **A restarted replica does not trust its disk** until its peers have answered, since that disk may be an old copy: [restart-rule](restart-rule.md).
4. **Data names the history that it belongs to.** A data center whose data is short or foreign stops, and the other refills it: [lineage-and-refill](lineage-and-refill.md), [refill-begins-at-its-source](refill-begins-at-its-source.md).
5. **A move replays the log on every replica,** while a repair copies a sibling's files. So does the third copy of a move on one machine, which [follows the cutover](third-copy.md): [replay-or-ship](replay-or-ship.md).
6. **Row copies serve only once they are verified and tried.** They are compared at one cut and carry real reads as shadows, and each shard is verified again every day: [shadow-reads](shadow-reads.md), [limits-of-verification](limits-of-verification.md).
7. **No event is heavy.** Past a budget, a feed refers to an author's posts and does not copy them: [references](references.md).
8. **Gateways keep an exact copy of the newest posts,** so most pages need no gather: [hot-set](hot-set.md), [read-path](read-path.md).
9. **All sources of work share one measure of the stores' time,** and bulk writes give way first: [flow-control](flow-control.md).
10. **Deleted texts are erased in place,** and only the holder of a key that is on no disk may do so in an archive: [erasure](erasure.md), [archive-owner-key](archive-owner-key.md).
11. **One recorded cluster version** says when new formats and calls may be used: [cluster-version](cluster-version.md).
12. **The real code runs as whole clusters on one seeded thread,** and a checker judges it by what clients saw: [simulation](simulation.md), [history-checker](history-checker.md).

## Runs and bugs

The [index of runs](runs/README.md) lists the measurements and the checks, the newest first.
The [index of bugs](bugs/README.md) lists, by topic, each bug that was found after release 0.4.0.
[bugs-of-0.9.1](bugs-of-0.9.1.md), [bugs-of-0.9.2](bugs-of-0.9.2.md) and [bugs-of-0.9.3](bugs-of-0.9.3.md) say which bugs those releases fix, and which they leave.

## The log

| entry | decision |
| --- | --- |
| [raft-library](raft-library.md) | MicroRaft, fitted to a log that is kept for ever |
| [restart-rule](restart-rule.md) | a restarted replica trusts nothing on its disk |
| [replica-states](replica-states.md) | when a replica may trust its disk |
| [crash-beside-a-dead-machine](crash-beside-a-dead-machine.md) | a crashed replica rejoins with one peer, by a proof in its machine's memory; why the third is not shut out |
| [lost-disks](lost-disks.md) | a log that has lost saved events refuses to go on |
| [lineage-and-refill](lineage-and-refill.md) | data carries its identity, a short data center stops, and the other refills it |
| [identities-at-the-leader](identities-at-the-leader.md) | a partition's leader decides what is a repeat |
| [whole-backups](whole-backups.md) | exports ask both logs, and carry their proof of being whole in white space |
| [old-identities](old-identities.md) | filters only for recent identities, and the rest filed by event time |
| [archive](archive.md) | each replica archives its own segments, and only its own threads wait |
| [acks](acks.md) | appends are pipelined, and a leader on a starved machine hands over |
| [hand-overs](hand-overs.md) | leaving starved hosts helps, but leaders must not gather, and a slow successor is not awaited |
| [a-stalling-log-disk](a-stalling-log-disk.md) | leaders leave a disk that stalls, and its node declines a move's chunks |
| [repeated-appends](repeated-appends.md) | a key in the entry lets a new leader count what a lost answer had saved |
| [syncs-beside-the-leader](syncs-beside-the-leader.md) | a leader syncs on another thread, and a commit still waits for its disk |
| [transfers](transfers.md) | large answers are judged by their progress, and the mirror sizes its window |
| [erasure](erasure.md) | texts are erased in place, in passes that read everything, and archive objects keep their keys |
| [loading-history](loading-history.md) | imports find the pace of the slowest store |
| [log-seats](log-seats.md) | log nodes are added and drained by giving seats away |
| [join-first](join-first.md) | an emptied replica joins before it reads its archived past |
| [stale-descriptors-under-zgc](stale-descriptors-under-zgc.md) | a bug in the JVM could send a write to the wrong file |
| [terms-in-records](terms-in-records.md) | the record that opens a term names the term before it |
| [short-replicas-answer-no-reader](short-replicas-answer-no-reader.md) | a replica that is known to lack events answers no reader |
| [refill-begins-at-its-source](refill-begins-at-its-source.md) | only a call to the source begins a refill |
| [archive-owner-key](archive-owner-key.md) | no system can tell a copy from a restart, so the archive has a key that no disk holds |
| [damaged-bytes-and-erasure](damaged-bytes-and-erasure.md) | damaged bytes are zeroed, and a hung file is named |
| [old-short-texts](old-short-texts.md) | the failed attempt at erasing old short texts in place |
| [imports-drop-nothing](imports-drop-nothing.md) | what waits in a pipe, and one validator for `--check` |
| [lost-deletes-in-exports](lost-deletes-in-exports.md) | an export marks an erased line, and writes no early delete |
| [a-sick-preferred-leader](a-sick-preferred-leader.md) | a preferred member gets the lead back only after a rest that doubles |
| [lapsing-receipts](lapsing-receipts.md) | a restart proof lapses, so that a replacement can outlast it; why a snapshot with memory cannot be noticed |
| [pledges](pledges.md) | a restart with one peer needs a pledge to ignore the third; what no design can keep |
| [bounded-calls-to-the-log](bounded-calls-to-the-log.md) | every call does bounded work, and a repeated one joins the one that runs |
| [guessable-texts](guessable-texts.md) | why an erased text with few values can be guessed |

## Control

| entry | decision |
| --- | --- |
| [cuts-and-epochs](cuts-and-epochs.md) | one record at a time makes cuts and changes stores |
| [cutover-guard](cutover-guard.md) | control sends shards back by itself. Its waves are replaced by shadow reads |
| [shadow-reads](shadow-reads.md) | row copies carry a shard's reads as shadows before they get it |
| [early-digests](early-digests.md) | a held move's cut is named during the fetch |
| [digests-ahead](digests-ahead.md) | list copies are read during the build, and at the cut only where they have changed |
| [third-copy](third-copy.md) | a shard cuts over on two row copies, and the third is compared with a list copy later |
| [split-builds](split-builds.md) | slow row nodes that divide their shards, and why that was taken out; the trial counts beside the digests |
| [forecast](forecast.md) | one model of the work left gives the plan and the time left |
| [leader-memory](leader-memory.md) | what a leader knows is recorded, heard again, or a timer that may restart |
| [waits](waits.md) | `--wait` succeeds on evidence, and ends when control says that it is blocked |
| [split-shards](split-shards.md) | content has at most eight shards of its own, so a page's calls are bounded |
| [not-waiting](not-waiting.md) | a move leaves slow copies behind, and separate builds take over from a lost list copy |
| [lost-list-machine](lost-list-machine.md) | a lost or full list node's shards move first |
| [changing-machines](changing-machines.md) | nodes keep their numbers, and control's records hold the placement |
| [second-move](second-move.md) | the source row store plays the list copy |
| [one-data-center](one-data-center.md) | a west joins by a restart and a refill |
| [abandoned-side](abandoned-side.md) | a side that is gone gets a lineage that no data has |
| [zones](zones.md) | roles, log seats and row teams obey zones |
| [cluster-version](cluster-version.md) | one recorded version replaces the checks of peers' releases |
| [first-cut-of-an-era](first-cut-of-an-era.md) | the first cut after a restart of control is bounded, while writes go on |
| [held-events](held-events.md) | `abandon` holds events back to keep their order |
| [islands](islands.md) | why an abandoned side or two replaced machines cannot be stopped |
| [trusting-the-list-copy](trusting-the-list-copy.md) | what a rollback may free, and `--trust-list` |
| [limits-of-verification](limits-of-verification.md) | three things that no system can check, and the daily verification |
| [tied-views](tied-views.md) | a tie bars one view of one shard |

## The stores

| entry | decision |
| --- | --- |
| [standalone-entries](standalone-entries.md) | a feed entry holds its own time, id and author, and the post directory lives on the log |
| [references](references.md) | past a budget, a step refers to an author's posts and does not copy them |
| [post-directory](post-directory.md) | until 0.2.0: a feed entry was four bytes, which indexed a directory on every store node |
| [list-store](list-store.md) | chains of unchanging blocks, with no folding |
| [row-bytes](row-bytes.md) | row files pack feeds, follows and posts, and what keeps a copy above 40 GB |
| [feeds-without-tags](feeds-without-tags.md) | lean chunks in both stores, and a cheaper build of feeds |
| [scratch-in-the-cache](scratch-in-the-cache.md) | a build's sorted runs borrow the memory of the cache, which is empty until the build ends |
| [move-disk](move-disk.md) | direct I/O, scratch that is freed as it is read, and a measured peak |
| [list-budget](list-budget.md) | one pool of pages outside the heap, and refusal by live bytes |
| [row-engine](row-engine.md) | immutable runs, with no write-ahead log. Until 0.7.0 there was no memtable |
| [live-events](live-events.md) | followers are cached as outlines in a hash index, and live cuts go into a memtable |
| [move-pipeline](move-pipeline.md) | fewer bytes through the disk, time slots at it, sorting during the fetch, and what is left |
| [replay-source](replay-source.md) | a backfill scans the raw log, and row nodes relay the result |
| [replay-or-ship](replay-or-ship.md) | a move replays on each replica. A repair copies a sibling's files, and shares that sibling's vote |
| [packed-changes](packed-changes.md) | changes are summed and packed |
| [relays](relays.md) | a long replay has one circle. Until 0.11.0 its relays kept in step |
| [idle-move](idle-move.md) | a move runs on idle threads and a part of the cores, and spaces its transfers by a shared clock |
| [even-load](even-load.md) | on a shared machine, all of a move's threads keep to one part of the cores, and its writes pause only while the disk keeps stalling |
| [pace](pace.md) | until 0.10.0: each node paced a move by its own processors. Until 0.8.0 it also went by its disk's and the requests' latency |
| [power-cut](power-cut.md) | row copies that reads wait for catch up at full priority, and `deploy` leaves room for a lost zone |
| [catching-up](catching-up.md) | stores fetch three cuts ahead, and restarted copies share one replay |
| [cache-misses](cache-misses.md) | stores touch scattered memory in batches |
| [row-cache](row-cache.md) | until 0.2.0: whole segments were cached on the heap |
| [memory-budget](memory-budget.md) | until 0.3.0: reads filled one cache with summaries and merged cells |
| [file-indexes](file-indexes.md) | each row file has a hash index, which is built before anything reads it |
| [silent-replica](silent-replica.md) | a store node passes over a silent log replica |
| [optional-views](optional-views.md) | a view is a separate store beside each copy |
| [move-without-idle-cores](move-without-idle-cores.md) | where the full move's 200 s went, and six changes |
| [relays-derive](relays-derive.md) | relays derive changes for a busy log |
| [the-log-sends-bytes](the-log-sends-bytes.md) | relays always derive, and counters are not summed. In 0.11.0 each chunk had a substitute relay |
| [relays-that-nobody-waits-for](relays-that-nobody-waits-for.md) | a slow row node passes its relaying on, and the others keep its parts on their disks |
| [a-fetch-without-idle-cores](a-fetch-without-idle-cores.md) | the log's rate, headers sorted beside the fetch, and how a move's time falls with more row machines |
| [chunks-from-idle-machines](chunks-from-idle-machines.md) | a move takes its chunks from the log machines that have idle cores |
| [cheaper-builds](cheaper-builds.md) | a row node rehearses its build, lists its authors apart, and digests by stretches |
| [heavy-cuts](heavy-cuts.md) | why `stars` and `social` had slow pages; store nodes lower their workers on a large shared machine |
| [one-core-machines](one-core-machines.md) | what did not fit one core and 4 GiB |
| [list-overflow](list-overflow.md) | a full list store overflows onto its disk |
| [keyed-views](keyed-views.md) | views are keyed with a secret, and rebuilt while they serve |
| [old-totals-and-old-tops](old-totals-and-old-tops.md) | old copies are replayed when they are opened, and old chains reload |
| [checked-overflow](checked-overflow.md) | every byte that is read back from the overflow is checked |
| [one-owner-of-a-row-nodes-disk](one-owner-of-a-row-nodes-disk.md) | disk goes to the log first, and then to the copies that answer reads |

## Reads and the network

| entry | decision |
| --- | --- |
| [mutes-and-blocks](mutes-and-blocks.md) | the fan-out takes a mute for an unfollow, and a filter in every shard spares other viewers a call |
| [comments](comments.md) | a comment is stored as a post is, and a post's list lies in a row that SHA-256 names |
| [takedowns](takedowns.md) | the post directory settles hides as it settles deletes, from a table that keeps any number of them cheap |
| [closing-accounts](closing-accounts.md) | built and kept out: a close is one step that nothing bounds. Lists and totals are solved, and its work must still be split |
| [streams](streams.md) | a position in the stream is a session, and watchers of counters share ordinary reads |
| [overload](overload.md) | budgets in bytes and time, refusals that are paced, and only the newest connections in a flood |
| [flow-control](flow-control.md) | one price list for the stores' time |
| [backlogs](backlogs.md) | a backlog starts with one cut and earns more, and a move gives way to it |
| [read-path](read-path.md) | two round trips, with the viewer's writes laid over the cut |
| [hot-set](hot-set.md) | gateways hold the newest posts exactly, so most pages skip the gather |
| [cold-pages](cold-pages.md) | a page that misses the hot set gathers once, since the restaurants are loaded first or come with the posts |
| [fewer-messages](fewer-messages.md) | calls are tied only while replicas stall, and why the log's leader is not asked alone |
| [weights](weights.md) | gateways ask for a share of the requests by how late they run, and the kinds help each other |
| [starved-machines](starved-machines.md) | traffic leaves starved gateways and store copies, and writes have gateways of their own |
| [fresh-abroad](fresh-abroad.md) | reads wait for the other data center's events, unless it is silent |
| [whole-copies](whole-copies.md) | a page keeps to one small team of row nodes |
| [rehearsal](rehearsal.md) | a first warm-up that was given up, and why there is no AOT cache |
| [borrowed-reads](borrowed-reads.md) | a new gateway rehearses a busy one's reads |
| [dev](dev.md) | `dev` runs three real nodes in one process |
| [gateway-loops](gateway-loops.md) | several loops for HTTP, and one for each kind of call |
| [refreshes](refreshes.md) | what a `top` holds, so that a refresh loses nothing |
| [page-budget](page-budget.md) | long reads run one at a time, and their readers pay for a merge |
| [dashboard-commands](dashboard-commands.md) | a command names the state that it showed |
| [mock-moves](mock-moves.md) | until 0.2.0: an idle row node moved made-up data, so that the real move met compiled code |
| [transport](transport.md) | few system calls and thread wake-ups for each message |
| [packets](packets.md) | a busy loop lets its calls share packets |
| [page-tail](page-tail.md) | where a page's time goes on separate machines |
| [compiler-stalls](compiler-stalls.md) | escape analysis is off on store nodes |
| [spare-list-copies](spare-list-copies.md) | list nodes keep copies of each other's shards while they have room |
| [stand-ins](stand-ins.md) | a verified row copy answers for a slow list node until its cutover |
| [short-cache](short-cache.md) | what a row node keeps first where every page gathers |
| [gathers-on-all-cores](gathers-on-all-cores.md) | one gateway's gathers can use all of a row node's cores, and a small node leaves Java its room |
| [stalled-links](stalled-links.md) | a stalled link is gone around, through another gateway |
| [upgrades](upgrades.md) | records carry their lengths, so that neighbouring releases work together |
| [tls](tls.md) | mutual TLS by default, and what it costs |
| [small-machines](small-machines.md) | background work gets fair turns on busy cores |
| [sharing-cores](sharing-cores.md) | a move leaves cores idle |
| [discarded-code](discarded-code.md) | the compiler goes on leaving out branches that have not been taken |
| [heap-pages](heap-pages.md) | a node gives its heap huge pages in the background, as it starts |
| [thousand-machines](thousand-machines.md) | heartbeats stretch with the cut interval, so control's leader fits one core |
| [tokens](tokens.md) | tokens have names and scopes, and nodes hold only their hashes |
| [live-page](live-page.md) | gateways keep the history that the dashboard plots, and a button sends what it showed |
| [hubs](hubs.md) | hubs batch the gateways' calls, and store nodes take turns at the log |
| [one-page-for-two-data-centers](one-page-for-two-data-centers.md) | the dashboard reaches the other side through its gateway |
| [typescript-client](typescript-client.md) | a package of its own, with no dependency |
| [home-eras](home-eras.md) | a session names the eras of its positions' homes |
| [loss-reports](loss-reports.md) | the 409 itself goes to the batcher |
| [refresh-clocks](refresh-clocks.md) | doubt between clocks counts as time behind |
| [blocked-runs](blocked-runs.md) | a read goes on from the runs of blocked users that earlier reads have passed |
| [watchers-as-reads](watchers-as-reads.md) | a watcher is a series of its session's reads |

## Checking and measuring

| entry | decision |
| --- | --- |
| [roofline](roofline.md) | the limits of a page, a write and an event, beside what they cost |
| [fault-scripts-in-ci](fault-scripts-in-ci.md) | CI runs a fixed set of scripts, chosen by harm |
| [starved-load-machines](starved-load-machines.md) | a starved load machine passes its share on, and the generator is lighter |
| [busy-hosts](busy-hosts.md) | bench takes cores from local processes, as busy hosts do |
| [simulation](simulation.md) | whole clusters on one seeded thread, and the faults that this found |
| [history-checker](history-checker.md) | judging the promises from what clients saw |
| [package-cycles](package-cycles.md) | no package depends on one that depends on it |
| [the-manual](the-manual.md) | pages are sorted by their reader, and each alert has one procedure |
| [review](review.md) | the code, read against what it relies on |
| [changed-tests](changed-tests.md) | the tests that fixes changed, checked for their strictness |
| [promises-in-the-docs](promises-in-the-docs.md) | where the docs promised less than the specification, or disagreed |
| [leads-on-pairing](leads-on-pairing.md) | suspected faults of the two sides that needed no fix |
| [seen-once](seen-once.md) | failures that were never explained, and the tries to repeat them |
| [limits-of-0.9.2](limits-of-0.9.2.md) | which of the stated limits are bugs, and the fixes left to try |
| [one-node](one-node.md) | one node of each role is measured at its full-scale size, among stand-ins |
| [cold-start](cold-start.md) | reads in a cluster's first seconds were slow on a starved machine |
| [load-generator](load-generator.md) | the right answers are regenerated from the seed |
| [bench-plays-faults](bench-plays-faults.md) | the benchmark plays faults in mid-move, and its final check reads from the stores |
| [shapes](shapes.md) | workloads that are harder than the standard one, and how 0.1.0 failed on them |
| [other-calls](other-calls.md) | every other call, at two sizes |
| [peers](peers.md) | a comparison in which each doubt goes to the peer |
| [baseline](baseline.md) | the commit that later ones are compared with, and its figures |
