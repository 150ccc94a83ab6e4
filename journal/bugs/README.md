# Bugs

Each file says how a bug showed, what caused it, and which test guards its fix. [Known issues](../../docs/known-issues.md) lists those that are still open.

- [Following the guide during live writes counted likes twice, and undid unfollows](a-live-import-counts-likes-twice.md)
- [The token for watching a move could export every text](a-token-for-watching-exports-every-text.md)
- [The archive's gauge stayed 0 while uploads failed](archive-down-blind-to-failed-uploads.md)
- [`AWS_*` variables switched the archive off, or stopped a log node](archive-obeys-aws-environment.md)
- [Uploads had no checksum](archive-put-has-no-checksum.md)
- [The archive took a whole object for the range that it had asked for](archive-trusts-ignored-range.md)
- [A backup with three contents of one identity did not restore whole](backup-with-three-contents-does-not-restore.md)
- [A bad sector across the commit point was never mended](bad-sector-across-the-commit-point-is-never-mended.md)
- [A bad sector in a Raft log's newest file ended the node](bad-sector-in-the-newest-log-file.md)
- [One bad sector kept a row node from starting](bad-sector-stops-row-node.md)
- [A batcher handed a loss to new users](batcher-hands-a-loss-to-new-users.md)
- [A batcher hid a lost write after a minute](batcher-hides-a-loss-after-a-minute.md)
- [A batcher's token lacked the user's write in the other data center](batcher-token-forgets-the-users-earlier-write.md)
- [A batcher's tokens told every user of another's loss](batcher-tokens-stay-spoiled.md)
- [A batcher waited for itself](batcher-waits-for-itself.md)
- [A Batcher's backfill in a partition fails reads abroad](batchers-backfill-in-a-partition-fails-reads-abroad.md)
- [A batcher's chains piled up](batchers-chains-pile-up.md)
- [`bench node` called right feeds wrong](bench-node-calls-right-feeds-wrong.md)
- [A stalled reader of standard error stopped reads](blocked-log-output-stops-reads.md)
- [A brief read error at a start kept a side down](brief-read-error-at-a-start-keeps-a-side-down.md)
- [A brief read error erased sound post directories](brief-read-error-erases-post-directories.md)
- [A brief read error erased sound row copies](brief-read-error-erases-row-copies.md)
- [A broken export ended cleanly under HTTPS and HTTP/1.0](broken-https-export-ends-cleanly.md)
- [The cache ignored a parent cgroup's limit](cache-ignores-slice-limit.md)
- [A verification that was called off erased a mismatch](called-off-verify-erases-a-mismatch.md)
- [Callers that returned after a long partition were held](callers-that-return-after-a-long-partition-are-held.md)
- [A run that was guessed to be small filled the heap](canary-move-ends-row-nodes.md)
- [A catch-up counted the list store's room twice](catch-up-counts-list-room-twice.md)
- [A row node that caught up filled its disk for good](catch-up-fills-row-disk-for-good.md)
- [A side showed its old history after the log's newest disks were back](changed-log-shows-the-old-history.md)
- [`chaos` forbids a rival that was taken on old disks](chaos-forbids-a-rival-taken-on-old-disks.md)
- [`chaos` forbids the reload of a busy feed](chaos-forbids-the-reload-of-a-busy-feed.md)
- [`chaos` seemed to stall in its last step](chaos-seems-to-stall-while-it-checks.md)
- [`import --check` passed an export that was there twice](check-passes-an-export-that-is-there-twice.md)
- [The checker refused a true 409](checker-refuses-a-true-409.md)
- [Commands got 401 between a rotation and the copy of the file](commands-get-401-after-a-rotation.md)
- [Commands trusted only the first of several authorities](commands-trust-only-the-first-authority.md)
- [Control crashed when its cluster file lacked a row node](control-crashes-on-a-row-node-it-lacks.md)
- [Copies of different times still hid a session's loss](copies-of-different-times-still-hide-a-loss.md)
- [A copy that went wrong after its verification still cut over](copy-goes-wrong-before-its-cutover.md)
- [A list node could end while it was short of pages](copy-held-back-after-it-was-chosen.md)
- [A row copy that lost its manifest served unverified](copy-without-manifest-serves-unverified.md)
- [One costly reader failed other feeds' reads](costly-reader-fails-others.md)
- [A lasting cut between a gateway and a log's leader failed writes](cut-link-to-a-logs-leader-fails-writes.md)
- [A relay that was cut off from the log stalled the whole move](cut-off-relay-stalls-the-move.md)
- [A gateway that was down shrank an import's requests](dead-gateway-shrinks-an-imports-requests.md)
- [Deletes stall a full list store](deletes-stall-a-full-list-store.md)
- [`deploy` overwrote the authority's only key](deploy-overwrites-the-authority-key.md)
- [A digest held all its references on the heap](digest-holds-every-reference.md)
- [A drain freed a sound copy before the new one was built](drain-frees-a-sound-copy-first.md)
- [A batcher's chain was continued by either data center](early-chain-is-continued-by-either-side.md)
- [An edited post keeps its original text](edited-post-keeps-its-old-text.md)
- [A Raft group sat out half a minute after its fault had gone](elections-back-off-for-half-a-minute.md)
- [An emptied log node ran out of memory while it copied a long history](emptied-log-node-runs-out-of-memory.md)
- [An empty page was sent with no body](empty-page-has-no-body.md)
- [An empty peer vouched for old disks](empty-peer-vouches-for-old-disks.md)
- [An intermediate certificate ended with no warning](ended-intermediate-goes-unnoticed.md)
- [An ended intermediate passed if it was also in the authority](ended-intermediate-in-the-authority-is-taken.md)
- [One export ended a small gateway](export-kills-a-small-gateway.md)
- [A failed `refill` struck at later restarts](failed-refill-strikes-at-the-next-restart.md)
- [Callers that failed over were taken for a surge (partly fixed)](failover-is-taken-for-a-surge.md)
- [A final check counted 10,802 wrong answers](final-check-counted-wrong-answers.md)
- [`finish` forgot that the operator had accepted a slow row store](finish-forgets-accepted-latency.md)
- [A first import reported duplicates](first-import-reports-duplicates.md)
- [The first page behind very many dead entries was slow, or got 503](first-page-behind-dead-entries-is-slow.md)
- [Reads in a new cluster's first seconds took over a second](first-reads-of-a-cluster-are-slow.md)
- [The first second of a move slows pages](first-second-of-a-move-slows-pages.md)
- [A forked log stopped the returning control for good](forked-log-stops-the-returning-control.md)
- [A frozen leader of the survivor stopped the refilled side](frozen-survivor-halts-the-refilled-side.md)
- [A disk that filled just before the builds cost the whole fetch](full-disk-before-the-builds-loses-the-fetch.md)
- [A full list store refuses writes, also in a move (open)](full-list-store-refuses-writes-in-a-move.md)
- [A full log node took the lead back, and failed writes](full-log-node-takes-the-lead-back-and-fails-writes.md)
- [A gateway that started in a catch-up refused reads](gateway-started-in-a-catch-up-refuses-reads.md)
- [A standby or restarted gateway took its side's steady callers for a surge](gateway-takes-its-sides-callers-for-a-surge.md)
- [A gateway that missed a refill gave sessions a needless 409](gateway-that-misses-a-refill-spoils-sessions.md)
- [The generated Java client could not send a command](generated-java-client-cannot-steer.md)
- [Eight gzip writes ended a gateway with several cores](gzip-writes-end-a-gateway-with-several-cores.md)
- [One client's gzip bodies left others' writes unanswered](gzip-writes-hold-up-other-writers.md)
- [Heavy live writes in a partition fail the other side's reads (partly fixed)](heavy-live-writes-in-a-partition-fail-reads-abroad.md)
- [Copies that stood by stalled those that served](held-copies-stall-moved-shards.md)
- [A held shard cut over without being compared with its list copy](held-shard-cuts-over-without-its-list-copy.md)
- [A hold took the memory guard off a waiting rollback](hold-passes-the-rollbacks-memory-guard.md)
- [A hot set kept wrong values that the stores had got rid of, or never had](hot-set-keeps-wrong-values.md)
- [A hot set showed an abandoned history after the log's newest disks were back](hot-set-shows-an-abandoned-history.md)
- [An import counted its own events as duplicates after a request shrank](import-counts-its-own-events-as-duplicates-after-a-shrink.md)
- [`import` dropped batches and exited with 0](import-drops-batches-and-exits-0-when-memory-is-short.md)
- [`import` hung on a frozen gateway](import-hangs-on-a-frozen-gateway.md)
- [An import of long edits held other users' reads for about a second](import-harms-readers.md)
- [An import in a long partition failed the other side's reads](import-in-a-long-partition-fails-reads-abroad.md)
- [An import of long edits in a partition failed the other side's reads](import-of-edits-in-a-partition-fails-reads-abroad.md)
- [An import of old events never ended on a healthy bucket, and got others refused](import-of-old-events-fails-on-a-healthy-bucket.md)
- [An import of popular authors shuts out modest batches](import-of-popular-authors-shuts-out-modest-batches.md)
- [An import outran one starved list node, whose reads then failed](import-outruns-one-starved-list-node.md)
- [An import over a thin link gave up every request](import-over-a-thin-link-saves-nothing.md)
- [An import sent erased lines before the rivals](import-sends-erased-lines-before-rivals.md)
- [An import that turned to authors with many followers stalled both sides (partly fixed)](import-that-turns-dear-delays-others.md)
- [One user's invalid events held up a whole Batcher](invalid-events-stall-a-batcher.md)
- [A newest disk that had fallen behind kept the other two out](lagging-newest-disk-first-keeps-the-side-down.md)
- [A lagging replica's answer hid that the sides were parted](lagging-replica-hides-a-partition.md)
- [Did the late answers after a partition say that they were behind?](late-answers-after-a-partition.md)
- [An old disk that never joined the stopped group lets a lagging newest one in (open)](late-old-disk-lets-a-lagging-newest-one-in.md)
- [`migrate limit` prolonged the outage of a lost list copy](limit-prolongs-a-lost-list-copys-outage.md)
- [The operator's limit slowed the merges of shards that served](limit-starves-serving-shards.md)
- [A list node could not rebuild one large shard](list-node-cannot-rebuild.md)
- [A restart overfilled a list node](list-restart-fills-store.md)
- [A list node kept an abandoned history](list-store-keeps-a-forked-history-when-the-newest-disks-return.md)
- [With the link up, a surge of live batches failed the other side's reads (partly fixed)](live-batches-fail-reads-abroad.md)
- [The live page misstated an outage, a pause and what its buttons do](live-page-misstates.md)
- [`local up` and `local down` could miss their own cluster](local-up-and-down-miss-their-cluster.md)
- [Logs that went back behind a paused control hid a session's loss](logs-put-back-behind-a-paused-control-hide-a-sessions-loss.md)
- [A gateway with many cores cut off its only export](lone-export-is-evicted-on-a-gateway-with-many-cores.md)
- [A made-up session stopped all writes at a gateway](made-up-session-stops-all-writes.md)
- [Many contents of one post stalled both data centers](many-contents-of-one-post-stall-both-sides.md)
- [Many partitions ended log nodes](many-partitions-end-log-nodes.md)
- [Many partitions of small events ended log nodes](many-partitions-of-small-events-end-log-nodes.md)
- [`memory=` in the hosts file did not bound the cache](memory-does-not-bound-cache.md)
- [A command steered the wrong data center](migrate-steers-the-wrong-data-center.md)
- [The mirror stood still while the archive was down](mirror-stands-still-while-the-archive-is-down.md)
- [The mirror took one sync for each pull](mirror-takes-one-sync-for-each-pull.md)
- [A mismatch was cleared without the copy that differed](mismatch-is-cleared-without-the-copy-that-differed.md)
- [A mistyped archive port ended all three log nodes](mistyped-archive-port-ends-log-nodes.md)
- [A move slows acknowledgements](move-slows-acknowledgements.md)
- [Tests of the move had been loosened](move-tests-were-loosened.md)
- [The move waited for ever for a list copy that could not fit](move-waits-for-a-list-copy-that-cannot-fit.md)
- [Look-ups of the other side's names stopped this side](name-lookups-for-the-other-side-stop-this-side.md)
- [A rebalance's copy that had no disk held up `nodes restart`](new-copy-without-disk-holds-a-restart.md)
- [After a change of leader, a repeated rollback let a wrong list copy serve](new-leader-lets-a-wrong-list-copy-serve.md)
- [The newest disks left control without a leader](newest-disks-leave-control-without-a-leader.md)
- [Newest disks that were put back in turn erased a saved event](newest-disks-put-back-in-turn-lose-a-saved-event.md)
- [No leader was elected beside one slow disk](no-leader-is-elected-beside-a-slow-disk.md)
- [No leader was elected while all syncs were slow](no-leader-is-elected-while-syncs-are-slow.md)
- [With no majority, a pause of the list node let the wrong copies serve](no-majority-ends-in-the-wrong-copies-serving.md)
- [A node was called drained while every shard was placed on it](node-is-called-drained-too-soon.md)
- [A replaced machine's old admissions oust its successor](old-admissions-oust-a-new-machine.md)
- [Old disks that restarted together took in a newest one](old-disks-that-restart-take-in-a-newest-one.md)
- [Old logs that were copied twice kept a node unready](old-logs-copied-twice-keep-a-node-unready.md)
- [The first start's marker hid two lost logs](old-marker-lets-a-group-go-on-without-two-logs.md)
- [An outage that had ended failed reads at a rollback](old-outage-fails-reads-at-rollback.md)
- [A side that was once refilled needed all its log nodes after a restart](once-refilled-side-needs-all-log-nodes-after-a-restart.md)
- [One unreadable file of old identities stopped a data center](one-bad-sector-in-old-identities-stops-a-data-center.md)
- [One cut link to control's leader stopped all reads](one-cut-link-to-controls-leader-stops-reads.md)
- [One node without a route parted the data centers](one-node-without-a-route-parts-the-data-centers.md)
- [One session's 503 sent all of a Java client's users abroad](one-session-moves-everyone-abroad.md)
- [One machine with a wrong MTU stopped its data center](one-small-mtu-stops-a-data-center.md)
- [One user's 409 ended a batcher's report of a loss for the others](one-users-409-hides-the-loss-from-others.md)
- [One wrong clock hid how far behind a side was](one-wrong-clock-hides-how-far-behind.md)
- [Faults that an operator met in the first day](operators-faults.md)
- [Other places that might outgrow a store node's heap](other-sizes-by-estimate.md)
- [In several tabs, the live page calls the sound side silent](page-in-several-tabs-calls-the-sound-side-silent.md)
- [A parallel import over a slow link had all its uploads closed](parallel-import-over-a-slow-link-saves-nothing.md)
- [`import --partial` of a cut export dropped rivals](partial-import-of-a-cut-export-drops-rivals.md)
- [Reads got 503 in the catch-up after both sides had filled while parted](partition-overfills-list-store.md)
- [An abandoned command took effect after a later one](paused-gateway-replays-old-start.md)
- [A paused gateway of the old release refused sessions](paused-old-gateway-refuses-sessions.md)
- [A row node that caught up after a pause ran out of heap](paused-row-node-ends.md)
- [The plan underrated the row disk many times over](plan-underrates-the-row-disk.md)
- [One author's posts were held whole on the heap](prolific-author-ends-list-node.md)
- [A command that a proxy had held took effect after a later one](proxy-delivers-an-abandoned-command.md)
- [A side that lost nothing gives its readers 409 (open)](quiet-side-put-back-gives-a-needless-409.md)
- [Raft cut off entries without keeping them](raft-cuts-off-entries-without-keeping-them.md)
- [A raised limit was ignored for a minute](raised-limit-is-ignored.md)
- [A rebalance left a content shard with two copies](rebalance-leaves-a-content-shard-with-two-copies.md)
- [A rebalance ends early after a change of leader](rebalance-wait-ends-early-after-a-change-of-leader.md)
- [A rollback handed the reads to a rebuilt list copy with no comparison](rebuilt-list-copy-serves-uncompared.md)
- [`refill` claimed old logs that older nodes never read](refill-claims-old-logs-that-older-nodes-never-read.md)
- [A refill dropped an acknowledged event that only followers had](refill-drops-a-followers-last-entry.md)
- [`refill --from-stopped` never ended](refill-from-stopped-never-ends.md)
- [`refill --from-stopped` waited for late restarts, and ended too soon](refill-from-stopped-waits-for-late-restarts.md)
- [A refill hung on a bad sector of the survivor's leader](refill-hangs-on-a-bad-sector-of-the-survivors-leader.md)
- [`refill` in a copied folder acted on the original](refill-of-a-copied-folder-acts-on-the-original.md)
- [`refill` refused a disk that turned up later](refill-refuses-a-disk-that-turns-up-later.md)
- [`refill` refused a side that had lost two log disks](refill-refuses-a-side-that-lost-two-log-disks.md)
- [After a refill, the survivor showed events in a new order](refill-reorders-actors-abroad.md)
- [A refill saved a content that got 409](refill-saves-a-content-that-got-409.md)
- [A refill stalls the survivor](refill-stalls-the-survivor.md)
- [A refill that was started over asked to accept a loss](refill-started-over-asks-to-accept-a-loss.md)
- [A refill stopped on the empty log of a refused start](refill-stops-on-the-empty-log-of-a-refused-start.md)
- [A refill turned off a view that only the refilled side had](refill-turns-a-view-off.md)
- [A refresh skipped a post for good after an unfollow](refresh-skips-a-post-after-an-unfollow.md)
- [A 414 or 431 emptied the session](refused-call-empties-session.md)
- [One node's refused file ended the valid tokens everywhere](refused-file-revokes-tokens-at-a-restart.md)
- [A gateway with an empty disk obeyed a removed token for a moment](removed-token-works-on-an-empty-disk.md)
- [`tls renew` failed beside a second authority](renew-fails-beside-a-second-authority.md)
- [A command like an earlier one got 202 and was dropped](repeated-command-is-acknowledged-and-dropped.md)
- [`nodes replace` changed a gateway's port unannounced](replace-changes-gateway-url.md)
- [The old machines of a replaced data center went on acknowledging](replaced-data-center-goes-on-acknowledging.md)
- [A replacement never joined past its leader's bad sector](replacement-never-joins-past-leaders-bad-sector.md)
- [A write that was resent to the other side erased its session's stamp](resent-write-unstamps-a-session.md)
- [Replicas that restarted together threw sound post directories away](restart-discards-post-directory.md)
- [A restart loses what a backfill has fetched](restart-forgets-backfill-fetch.md)
- [`nodes restart` stopped a node that could not start again](restart-stops-a-node-that-cannot-start.md)
- [A control node that was cut off said that it was ready](restart-trusts-a-cut-off-control-node.md)
- [`nodes restart` waited for a paused rebalance](restart-waits-for-a-paused-rebalance.md)
- [`nodes restart` waited for the node that it was to restart](restart-waits-for-the-node-itself.md)
- [A restarted control node kept a gateway at 503](restarted-control-node-keeps-a-gateway-at-503.md)
- [A restarted serving copy waited behind the backfill](restarted-copy-waits-for-backfill.md)
- [A gateway that started after a partition did not know of it](restarted-gateway-forgets-time-behind.md)
- [A rollback could not fit what the list store had held](rollback-cannot-fit-what-the-list-store-held.md)
- [A rollback filled the log's disk](rollback-fills-the-logs-disk.md)
- [A rollback waited for ever for row digests that hung](rollback-waits-for-hung-row-digests.md)
- [An interrupted `tokens rotate` lost the valid tokens](rotation-loses-the-valid-tokens.md)
- [Row copies kept a history that a restored log had lost](row-copies-keep-a-lost-history.md)
- [A row node waited on after its disk had room](row-node-waits-on-after-its-disk-has-room.md)
- [Row copies that were all wrong in one way took over from a lost list copy](rows-take-over-without-a-witness.md)
- [Running nodes kept a fork of equal length](running-nodes-keep-a-fork-of-equal-length.md)
- [A saved fetch kept a shard's changes under a later range](saved-fetch-keeps-a-shard-past-its-range.md)
- [Three seeds passed only because they took another course](seeds-that-passed-by-another-course.md)
- [The other data center did not tell a session of its lost write](session-abroad-misses-its-loss.md)
- [After a restore with other partitions, a session got 400 and not 409](session-gets-400-after-a-restore-with-other-partitions.md)
- [A 414 or 431 let a read abroad miss its own write](session-is-wiped-by-414-and-431.md)
- [The session of a resent write lacked that write](session-misses-resent-write.md)
- [A session missed a write that was confirmed as a duplicate](session-misses-write-confirmed-as-duplicate.md)
- [After all disks were put back, a session was not told of its lost write](session-survives-old-disks-on-both-sides.md)
- [After a restore, a session was not told of its lost write](session-survives-restore-untold.md)
- [A side stayed stopped after its newest disks were back](side-stays-stopped-after-its-newest-disks-return.md)
- [`export --since` repeated events after a joined file](since-a-joined-backup-repeats-events.md)
- [Slips in `nodes` commands were not named](slips-in-nodes-commands.md)
- [Four slips in the Java client](slips-in-the-java-client.md)
- [`SlowClientsTest` failed on a starved machine](slow-clients-test-fails-on-a-starved-machine.md)
- [A follower that fell behind stayed out until the load ended](slow-follower-stays-out-of-raft.md)
- [Slow reads on one log disk stopped fresh writes](slow-reads-on-one-log-disk-stop-fresh-writes.md)
- [One client's uploads got every other write of over 64 KiB refused](slow-uploads-shut-out-other-writers.md)
- [Small bulk writes starved a larger one](small-batches-starve-a-larger-one.md)
- [The smallest list node ran out of heap at every start](smallest-list-node-ends.md)
- [The source of a second move could not be verified](source-of-a-second-move-cannot-be-verified.md)
- [An older cluster file let a replaced machine vote, and revived a token](stale-file-lets-a-replaced-machine-vote.md)
- [A machine that was replaced before the upgrade ousted its successor](stale-file-ousts-a-node-replaced-before-the-upgrade.md)
- [One user's followers were held whole on the heap](star-followers-end-list-node.md)
- [Followers of 300 stars got 503 from an idle cluster](star-followers-get-503.md)
- [`migrate status` trusted a gateway that had lost control](status-trusts-a-cut-off-gateway.md)
- [A steady batcher fell ever further behind in a partition](steady-batcher-falls-behind-in-a-partition.md)
- [A store kept a fork that it had followed for half a second](store-keeps-a-fork-that-it-followed-for-a-moment.md)
- [A row node with a failed disk could not be drained](stuck-row-node-cannot-be-drained.md)
- [A row node with a failed disk kept another's rebuilt copies barred](stuck-row-node-keeps-a-rebuilt-copy-barred.md)
- [A surge that spans the end of a long partition fails reads abroad (partly fixed)](surge-after-a-long-partition-fails-reads-abroad.md)
- [In a partition, a surge of small batches shut out a steady caller](surge-shuts-out-a-steady-caller.md)
- [A survey for garbage erased sound row copies](survey-erases-sound-row-copies.md)
- [Three long reviews got a feed's readers 503](three-long-posts-refuse-readers.md)
- [The time for a request's head ran wrongly](time-for-a-head-ran-wrongly.md)
- [Under `migrate limit`, the time left was several times too long](time-left-under-a-limit.md)
- [A token that was removed by a hand edit came back](token-removed-by-hand-returns.md)
- [Two kinds of call shared an id, and a node with both could not start](two-calls-share-an-id.md)
- [An unfollow frees nothing in a full list store](unfollow-frees-nothing-in-a-full-list-store.md)
- [A long build that was not paced looked hung](unpaced-build-looks-hung.md)
- [`vouch` exited with 3 although it had worked](vouch-fails-although-it-worked.md)
- [Waiting refreshes ended a gateway](waiting-refreshes-kill-gateway.md)
- [While a rollback waited, rebuilt row copies were never verified](waiting-rollback-never-verifies.md)
- [A build or a digest that hung was waited for in silence](waits-of-the-move.md)
- [An import of popular authors' posts filled a list node that had held it](weighted-import-fills-a-list-node.md)
- [A write that needed the archive got 503 at a change of leader](write-that-needs-the-archive-fails-at-a-change-of-leader.md)
- [A clock that was behind hid a session's lost write](wrong-clock-hides-a-sessions-loss.md)
- [Row copies that all went wrong served on beside a right list copy](wrong-rows-serve-on-beside-a-right-list-copy.md)
