# The bugs, by topic

Each entry tells how one bug was found, its cause, and what was done about it. An entry describes its own time, and the [known issues](../../docs/known-issues.md) say which bugs are open today.
Each topic but the last is a folder of `faults`, which has the scripts that show these bugs on real processes.

## The archive

Scripts: `faults/archive`.

- [A claim on an empty mount point carried over to the mounted archive](claim-on-a-mount-point-carries-over.md)
- [A copy of a local cluster acted on its original](copy-of-a-cluster-acts-on-the-original.md)
- [A full disk without the claim's folder stopped archiving](full-disk-without-a-claims-folder-stops-archiving.md)
- [A mistyped archive port ended all three log nodes](mistyped-archive-port-ends-log-nodes.md)
- [A node archived nothing, and its gauge said that all was well](unlistable-archive-raises-no-alarm.md)
- [A replaced log node adopted objects that it had never archived](replaced-log-node-adopts-objects-that-it-never-archived.md)
- [A side that was refilled after the upgrade counted as a copy](side-refilled-after-the-upgrade-counts-as-a-copy.md)
- [A write that needed the archive got 503 at a change of leader](write-that-needs-the-archive-fails-at-a-change-of-leader.md)
- [After an outage of the bucket, uploads filled a narrow link and none finished](shared-uplink-archives-nothing.md)
- [An archive that hid its objects gave a copy the claims](hidden-archive-passes-for-deleted-claims.md)
- [`AWS_*` variables switched the archive off, or stopped a log node](archive-obeys-aws-environment.md)
- [Disks from before the upgrade ignored the deletion of the claims](disks-from-before-the-upgrade-ignore-deleted-claims.md)
- [Moving an archive brought purged texts back, or left a node unready](moving-an-archive.md)
- [One node of a copy overruled those that had found it to be a copy](one-node-of-a-copy-overrules-the-refused-ones.md)
- [The archive took a whole object for the range that it had asked for](archive-trusts-ignored-range.md)
- [The archive's gauge stayed 0 while uploads failed](archive-down-blind-to-failed-uploads.md)
- [The mirror stood still while the archive was down](mirror-stands-still-while-the-archive-is-down.md)
- [The survivor stopped archiving after `abandon`](survivor-stops-archiving-after-abandon.md)
- [Uploads had no checksum](archive-put-has-no-checksum.md)

## Clients

Scripts: `faults/clients`.

- [A batcher did not tell of a second, deeper loss](batcher-hides-a-second-deeper-loss.md)
- [A batcher handed a loss to new users](batcher-hands-a-loss-to-new-users.md)
- [A batcher hid a lost write after a minute](batcher-hides-a-loss-after-a-minute.md)
- [A batcher reported a loss twice to a user who had read since their last write](batcher-reports-a-loss-again-if-the-user-had-read.md)
- [A batcher waited for itself](batcher-waits-for-itself.md)
- [A batcher's chain was continued by either data center](early-chain-is-continued-by-either-side.md)
- [A batcher's chains piled up](batchers-chains-pile-up.md)
- [A batcher's token lacked the user's write in the other data center](batcher-token-forgets-the-users-earlier-write.md)
- [A batcher's tokens told every user of another's loss](batcher-tokens-stay-spoiled.md)
- [A closed watcher went on for a minute in an outage](closed-watcher-goes-on.md)
- [A failover tried a silent gateway twice](failover-tries-a-silent-gateway-twice.md)
- [A friend's 409 hid a batcher's loss from another user](friends-409-hides-a-batchers-loss.md)
- [A Java batcher took hours to close in a silent outage](batcher-takes-hours-to-close.md)
- [A job heard of a post that it could not read](job-cannot-read-what-it-heard-of.md)
- [A note from another process hid a deeper loss](note-from-another-process-hides-a-deeper-loss.md)
- [A rolling restart sent clients to the other data center](rolling-restart-sends-clients-abroad.md)
- [A session forgot what its watcher saw, and a watcher never got past a lost session](session-forgets-what-its-watcher-saw.md)
- [A silent archive holds a batcher's fresh events for 4 s at each old event](silent-archive-holds-a-batchers-fresh-events.md)
- [A slow watcher fell ever further behind](slow-watcher-falls-behind.md)
- [A stream that began at `now` skipped events when its first call was repeated](stream-from-now-skips-events.md)
- [A watcher gave less than its session had read](watcher-gives-less-than-its-session-has-read.md)
- [A watcher stayed abroad after its own gateways had returned](watcher-stays-abroad.md)
- [After `abandon`, a batcher's user got 409 after every write](batcher-409-after-abandon.md)
- [Four slips in the Java client](slips-in-the-java-client.md)
- [In an upgrade, one comment failed a batcher's other events](early-comment-fails-a-batch.md)
- [One old event stopped a batcher while the archive was down](one-old-event-stops-a-batcher.md)
- [One oversized event failed a batcher's other events](oversized-event-fails-a-batchers-other-events.md)
- [One session's 503 sent all of a Java client's users abroad](one-session-moves-everyone-abroad.md)
- [One user's 409 ended a batcher's report of a loss for the others](one-users-409-hides-the-loss-from-others.md)
- [One user's invalid events held up a whole Batcher](invalid-events-stall-a-batcher.md)
- [One user's note gives another a second 409](one-users-note-gives-another-a-second-409.md)
- [The clients counted new events as duplicates](clients-count-new-events-as-duplicates.md)
- [The generated Java client could not send a command](generated-java-client-cannot-steer.md)
- [The Java client forgot a write, or hung, on the common pool](java-client-depends-on-the-common-pool.md)
- [The search example missed takedowns and their end](search-index-misses-takedowns.md)
- [With the archive down, one old event sent a batcher's other users abroad](one-old-event-sends-a-batchers-other-users-abroad.md)

## Erasure

Scripts: `faults/erasure`.

- [A late upload undid a purge](late-upload-undoes-a-purge.md)
- [A node that copied deleted texts began their periods anew](copied-texts-get-a-new-week.md)
- [A purge broke an export that was read slowly](purge-breaks-a-slow-export.md)
- [A purge left texts of up to 8 bytes in the log](purge-leaves-a-short-text.md)
- [A purge made writes of old events fail](purge-refuses-old-writes-on-a-healthy-bucket.md)
- [A purge missed the old versions in a bucket whose versioning was suspended](purge-misses-old-versions-of-a-suspended-bucket.md)
- [A purge passed over a row node that was being drained](purge-passes-over-a-drained-row-node.md)
- [A purge skipped the objects of a log node whose addition was called off](purge-skips-the-archive-of-a-called-off-log-node.md)
- [A purge stayed done when a refill brought a deleted text back](refill-brings-the-survivor-a-deleted-posts-text.md)
- [A purge with a client file from before a join skipped the west](purge-with-an-earlier-client-file-skips-the-west.md)
- [A refill brought purged texts back](refill-brings-purged-texts-back.md)
- [A refused purge stopped the row store's erasure](failed-purge-stops-erasure-after-an-abandon.md)
- [A side that was refilled on 0.9.0 misread short texts](refilled-side-missed-the-upgrade.md)
- [A store node that had missed the upgrade misread erased texts](old-store-node-misreads-erased-texts.md)
- [After `abandon`, a purge wanted too little or too much of the gone side](purge-after-abandon.md)
- [An edited post keeps its original text](edited-post-keeps-its-old-text.md)
- [An erased post in the archive outlived its delete](erased-post-outlives-its-delete.md)
- [An implied delete took the identity of a post that was sent again](implied-delete-takes-the-id-of-a-post-that-is-sent-again.md)
- [Erasure could miss its deadlines](erasure-misses-its-deadlines.md)
- [Nothing was erased once the list nodes were stopped](nothing-is-erased-once-list-nodes-are-stopped.md)
- [`purge --wait` hung without a reason when a row node could not write](purge-wait-hangs-on-a-row-disk-that-fails-writes.md)
- [`purge --wait` waited for ever, and named no reason](purge-wait-hangs-without-a-reason.md)
- [The count of a large account's erasures always got 503](erasures-of-a-large-account-get-503.md)
- [The count of a user's waiting texts missed edits](erasures-miss-edits.md)
- [The orders of erasure were lost with a replica's folder](erasure-orders-are-lost-with-a-replica.md)
- [Two answers of S3-compatible services were misread](s3-answers-that-were-misread.md)

## Import, export and backups

Scripts: `faults/importing`.

- [A backup with three contents of one identity did not restore whole](backup-with-three-contents-does-not-restore.md)
- [A broken export ended cleanly under HTTPS and HTTP/1.0](broken-https-export-ends-cleanly.md)
- [A copy of a running node's folder could get a file that was cut short](backup-reads-a-shrunken-file.md)
- [A first import reported duplicates](first-import-reports-duplicates.md)
- [A gateway that was down shrank an import's requests](dead-gateway-shrinks-an-imports-requests.md)
- [A gateway with many cores cut off its only export](lone-export-is-evicted-on-a-gateway-with-many-cores.md)
- [A gzip file with a lost block passed for one that is cut short](gzip-with-a-lost-block-passes-for-cut.md)
- [A parallel import over a slow link had all its uploads closed](parallel-import-over-a-slow-link-saves-nothing.md)
- [A plain export after a cut in gzip data saved a garbled event](plain-export-after-a-gzip-cut-saves-a-garbled-event.md)
- [A proxy's 408 was final, and its 429 shrank an import's requests](a-proxys-408-and-429-are-misread.md)
- [A Redis failover made the copy skip rows](redis-failover-makes-the-copy-skip-rows.md)
- [A signal to `import` dropped the lines in its pipe](signal-to-import-drops-lines.md)
- [A torn gzip piece before the next one saves a garbled event](torn-gzip-piece-saves-a-garbled-event.md)
- [An export could mix two histories](export-mixes-two-histories.md)
- [An import counted its own events as duplicates after a request shrank](import-counts-its-own-events-as-duplicates-after-a-shrink.md)
- [An import of old events never ended on a healthy bucket, and got others refused](import-of-old-events-fails-on-a-healthy-bucket.md)
- [An import over a thin link gave up every request](import-over-a-thin-link-saves-nothing.md)
- [An import sent erased lines before the rivals](import-sends-erased-lines-before-rivals.md)
- [An import sent garbled events from a damaged gzip file](import-saves-garbled-events-of-a-damaged-gzip.md)
- [`export --since` repeated events after a joined file](since-a-joined-backup-repeats-events.md)
- [`export` overwrote an earlier backup without a word](export-overwrites-a-backup.md)
- [`export` took a proxy's JSON notice for a backup](export-takes-a-proxys-json-for-a-backup.md)
- [Following the guide during live writes counted likes twice, and undid unfollows](a-live-import-counts-likes-twice.md)
- [`import --check --since` accepted pieces from before that position](check-since-accepts-earlier-pieces.md)
- [`import --check` passed an export that was there twice](check-passes-an-export-that-is-there-twice.md)
- [`import --partial` left out whole lines before a hole that began in a `time`](partial-import-drops-lines-before-a-hole-in-a-time.md)
- [`import --partial` left out whole lines before one that was torn in mid-file](partial-import-drops-lines-before-a-hole.md)
- [`import --partial` of a cut export dropped rivals](partial-import-of-a-cut-export-drops-rivals.md)
- [`import --partial` of a torn export dropped every erased event](partial-import-drops-erased-events.md)
- [`import` dropped batches and exited with 0](import-drops-batches-and-exits-0-when-memory-is-short.md)
- [`import` gave up at a proxy's 502](import-gives-up-at-a-proxys-502.md)
- [`import` hung on a frozen gateway](import-hangs-on-a-frozen-gateway.md)
- [One export ended a small gateway](export-kills-a-small-gateway.md)
- [Rivals with colliding ids made an import quadratic](colliding-rivals-slow-an-import.md)
- [The Redis copy made follows out of an app's other keys](redis-copy-trips-over-other-keys.md)
- [The Redis relay deleted unsaved changes after a redirect](redis-relay-drops-changes-on-a-redirect.md)
- [The Redis relay hung once Redis's machine had lost power](redis-relay-hangs-when-redis-machine-restarts.md)

## Links between nodes and data centers

- [A write took its detour through a dead gateway](write-detours-through-a-dead-gateway.md)
Scripts: `faults/links`.

- [A connection that had just closed passed for overload](closing-connection-passes-for-overload.md)
- [A lagging replica's answer hid that the sides were parted](lagging-replica-hides-a-partition.md)
- [A large write over very slow links is not saved in time (open)](large-write-over-very-slow-links-is-late.md)
- [A lasting cut between a gateway and a log's leader failed writes](cut-link-to-a-logs-leader-fails-writes.md)
- [A replica that trailed steadily held the other side back](trailing-replica-holds-the-other-side-back.md)
- [A small MTU on one of a leader's links is not noticed (open)](small-mtu-on-one-link-is-not-noticed.md)
- [A split inside one data center stops the other's reads](split-inside-one-side-stops-the-other-sides-reads.md)
- [Control's leader that cannot reach the log stops its side's reads](controls-leader-cut-from-the-log-stops-a-side.md)
- [One cut link to control's leader stopped all reads](one-cut-link-to-controls-leader-stops-reads.md)
- [One machine with a wrong MTU stopped its data center](one-small-mtu-stops-a-data-center.md)
- [One node without a route parted the data centers](one-node-without-a-route-parts-the-data-centers.md)
- [Starved stores were buried by a backlog](starved-stores-are-buried-by-a-backlog.md)
- [The end of one side's control outage stalls the other side](end-of-a-control-outage-stalls-the-other-side.md)
- [The mirror took one sync for each pull](mirror-takes-one-sync-for-each-pull.md)

## The move

Scripts: `faults/move`.

- [A build or a digest that hung was waited for in silence](waits-of-the-move.md)
- [A command like an earlier one got 202 and was dropped](repeated-command-is-acknowledged-and-dropped.md)
- [A command steered the wrong data center](migrate-steers-the-wrong-data-center.md)
- [A disk that filled just before the builds cost the whole fetch](full-disk-before-the-builds-loses-the-fetch.md)
- [A full list store refuses writes, also in a move](full-list-store-refuses-writes-in-a-move.md)
- [A held shard cut over without being compared with its list copy](held-shard-cuts-over-without-its-list-copy.md)
- [A hold took the memory guard off a waiting rollback](hold-passes-the-rollbacks-memory-guard.md)
- [A list node that restarted in a partial move lost the way back](replaced-list-node-in-a-canary-loses-the-way-back.md)
- [A long build that was not paced looked hung](unpaced-build-looks-hung.md)
- [A move slows acknowledgements](move-slows-acknowledgements.md)
- [A move's third copy filled the log's disk](third-copy-fills-the-logs-disk.md)
- [A raised limit was ignored for a minute](raised-limit-is-ignored.md)
- [A relay that was cut off from the log stalled the whole move](cut-off-relay-stalls-the-move.md)
- [A restart loses what a backfill has fetched](restart-forgets-backfill-fetch.md)
- [A rollback could not fit what the list store had held](rollback-cannot-fit-what-the-list-store-held.md)
- [A rollback filled the log's disk](rollback-fills-the-logs-disk.md)
- [A rollback to a node that had missed the upgrade stopped all reads](rollback-to-a-node-that-missed-the-upgrade.md)
- [A rollback waited for ever for row digests that hung](rollback-waits-for-hung-row-digests.md)
- [A row node that kept stalling made the move three to four times as long](stalling-third-row-node-holds-the-move-up.md)
- [A run that was guessed to be small filled the heap](canary-move-ends-row-nodes.md)
- [A start just after a rollback showed no backfill](start-after-a-rollback-skips-its-backfill-state.md)
- [After a pause in a backfill, copies with wrong totals cut over](resumed-backfill-cuts-over-with-wrong-totals.md)
- [After a rebalance, a dead row node stopped the move for good](rebalance-keeps-the-third-copy-from-replacing-a-dead-one.md)
- [An abandoned command took effect after a later one](paused-gateway-replays-old-start.md)
- [An outage that had ended failed reads at a rollback](old-outage-fails-reads-at-rollback.md)
- [Builds that had begun did not give way to the shards of a lost list node](running-builds-do-not-give-way.md)
- [Copies that stood by stalled those that served](held-copies-stall-moved-shards.md)
- [`finish` forgot that the operator had accepted a slow row store](finish-forgets-accepted-latency.md)
- [`migrate limit` prolonged the outage of a lost list copy](limit-prolongs-a-lost-list-copys-outage.md)
- [One cut-off gateway sent every shard back](one-cut-off-gateway-undoes-the-cutover.md)
- [One rolled-back shard held up every other cutover](rolled-back-shard-holds-up-every-other-cutover.md)
- [Relays ran the row nodes out of heap](relays-run-row-nodes-out-of-heap.md)
- [The first second of a move slows pages](first-second-of-a-move-slows-pages.md)
- [The live page misstated an outage, a pause and what its buttons do](live-page-misstates.md)
- [The move stood still at a restored spammer's posts](move-stands-still-at-a-restored-spammers-posts.md)
- [The move waited for ever for a list copy that could not fit](move-waits-for-a-list-copy-that-cannot-fit.md)
- [The operator's limit slowed the merges of shards that served](limit-starves-serving-shards.md)
- [The plan underrated the row disk many times over](plan-underrates-the-row-disk.md)
- [Under `migrate limit`, the time left was several times too long](time-left-under-a-limit.md)

## Disks that are put back

Scripts: `faults/old_disks`.

- [A control replica that lagged confirmed the other side's old disks](lagging-follower-confirms-old-disks.md)
- [A forked log stopped the returning control for good](forked-log-stops-the-returning-control.md)
- [A hot set showed an abandoned history after the log's newest disks were back](hot-set-shows-an-abandoned-history.md)
- [A list node kept an abandoned history](list-store-keeps-a-forked-history-when-the-newest-disks-return.md)
- [A newest disk that had fallen behind kept the other two out](lagging-newest-disk-first-keeps-the-side-down.md)
- [A node that returned from another computer formed a second majority](node-returns-from-another-computer.md)
- [A side showed its old history after the log's newest disks were back](changed-log-shows-the-old-history.md)
- [A side stayed stopped after its newest disks were back](side-stays-stopped-after-its-newest-disks-return.md)
- [A stopped side that restarted confirmed the other's old disks](stopped-side-that-restarts-confirms-old-disks.md)
- [A store kept a fork that it had followed for half a second](store-keeps-a-fork-that-it-followed-for-a-moment.md)
- [After control's old disks, the other side shows events out of order](controls-old-disks-reorder-events-abroad.md)
- [An empty peer vouched for old disks](empty-peer-vouches-for-old-disks.md)
- [An old disk that never joined the stopped group lets a lagging newest one in](late-old-disk-lets-a-lagging-newest-one-in.md)
- [Copies of different times still hid a session's loss](copies-of-different-times-still-hide-a-loss.md)
- [Memory that was put back passed the restart proof](restored-memory-passes-the-restart-proof.md)
- [Newest disks that were put back in turn erased a saved event](newest-disks-put-back-in-turn-lose-a-saved-event.md)
- [Old disks that restarted together took in a newest one](old-disks-that-restart-take-in-a-newest-one.md)
- [Old log disks answer readers while the newest come back](old-log-disks-answer-while-the-newest-come-back.md)
- [Old logs that were copied twice kept a node unready](old-logs-copied-twice-keep-a-node-unready.md)
- [Row copies kept a history that a restored log had lost](row-copies-keep-a-lost-history.md)
- [Running nodes kept a fork of equal length](running-nodes-keep-a-fork-of-equal-length.md)
- [Stores answered from another history](stores-answer-from-another-history.md)
- [The newest disks left control without a leader](newest-disks-leave-control-without-a-leader.md)

## Commands and operations

Scripts: `faults/operations`.

- [A control node that was cut off said that it was ready](restart-trusts-a-cut-off-control-node.md)
- [A file with a drained log node started no new cluster](drained-founder-starts-no-cluster.md)
- [A node was called drained while every shard was placed on it](node-is-called-drained-too-soon.md)
- [A rebalance's copy that had no disk held up `nodes restart`](new-copy-without-disk-holds-a-restart.md)
- [A row node that caught up after a pause ran out of heap](paused-row-node-ends.md)
- [A stalled reader of standard error stopped reads](blocked-log-output-stops-reads.md)
- [Commands trusted only the first of several authorities](commands-trust-only-the-first-authority.md)
- [Control crashed when its cluster file lacked a row node](control-crashes-on-a-row-node-it-lacks.md)
- [`deploy` leaves out the views, and a second move's plan underrates the disks](plans-leave-out-views-and-split-targets.md)
- [`dev` ended with 143, and left its data behind](stopped-nodes-tasks-change-its-folder.md)
- [`dev` refused the token that it was given](dev-refuses-the-token-that-it-was-given.md)
- [In an upgrade, an undone drain left a log node unready](undone-drain-in-an-upgrade-leaves-a-log-node-unready.md)
- [In several tabs, the live page calls the sound side silent](page-in-several-tabs-calls-the-sound-side-silent.md)
- [`local up` and `local down` could miss their own cluster](local-up-and-down-miss-their-cluster.md)
- [Look-ups of the other side's names stopped this side](name-lookups-for-the-other-side-stop-this-side.md)
- [`memory=` in the hosts file did not bound the cache](memory-does-not-bound-cache.md)
- [`migrate status` trusted a gateway that had lost control](status-trusts-a-cut-off-gateway.md)
- [`nodes list` called a log node drained while it had seats](log-node-is-called-drained-while-it-has-seats.md)
- [`nodes replace` changed a gateway's port unannounced](replace-changes-gateway-url.md)
- [`nodes restart` stopped a node that could not start again](restart-stops-a-node-that-cannot-start.md)
- [`nodes restart` waited for a paused rebalance](restart-waits-for-a-paused-rebalance.md)
- [`nodes restart` waited for the node that it was to restart](restart-waits-for-the-node-itself.md)
- [One node's refused file ended the valid tokens everywhere](refused-file-revokes-tokens-at-a-restart.md)
- [Slips in `nodes` commands were not named](slips-in-nodes-commands.md)
- [The cache ignored a parent cgroup's limit](cache-ignores-slice-limit.md)
- [The shipped alerts paged for ever in a lone data center](shipped-alerts-page-for-ever-in-a-lone-data-center.md)
- [Two kinds of call shared an id, and a node with both could not start](two-calls-share-an-id.md)
- [`vouch` exited with 3 although it had worked](vouch-fails-although-it-worked.md)

## Overload and flow control

Scripts: `faults/overload`.

- [A Batcher's backfill in a partition fails reads abroad](batchers-backfill-in-a-partition-fails-reads-abroad.md)
- [A flood of costly live posts failed others' reads (partly fixed)](costly-live-posts-fail-reads.md)
- [A standby or restarted gateway took its side's steady callers for a surge](gateway-takes-its-sides-callers-for-a-surge.md)
- [A steady batcher fell ever further behind in a partition](steady-batcher-falls-behind-in-a-partition.md)
- [A surge that spans the end of a long partition fails reads abroad (partly fixed)](surge-after-a-long-partition-fails-reads-abroad.md)
- [An import in a long partition failed the other side's reads](import-in-a-long-partition-fails-reads-abroad.md)
- [An import of long edits held other users' reads for about a second](import-harms-readers.md)
- [An import of long edits in a partition failed the other side's reads](import-of-edits-in-a-partition-fails-reads-abroad.md)
- [An import of popular authors shuts out modest batches](import-of-popular-authors-shuts-out-modest-batches.md)
- [An import outran one starved list node, whose reads then failed](import-outruns-one-starved-list-node.md)
- [An import that turned to authors with many followers stalled both sides (partly fixed)](import-that-turns-dear-delays-others.md)
- [Batches of long posts get other users' small pages refused](batches-of-long-posts-refuse-other-readers.md)
- [Behind a proxy, a surge holds up others' batches (open)](surge-behind-a-proxy-holds-up-others.md)
- [Callers that failed over were taken for a surge (partly fixed)](failover-is-taken-for-a-surge.md)
- [Callers that returned after a long partition were held](callers-that-return-after-a-long-partition-are-held.md)
- [Eight gzip writes ended a gateway with several cores](gzip-writes-end-a-gateway-with-several-cores.md)
- [Follows of accounts that were taken down stopped all reads](follows-of-taken-down-accounts-stop-all-reads.md)
- [Heavy live writes in a partition fail the other side's reads (partly fixed)](heavy-live-writes-in-a-partition-fail-reads-abroad.md)
- [In a catch-up, a starved node got the most cuts (partly fixed)](starved-node-gets-the-most-cuts.md)
- [In a partition, a surge of small batches shut out a steady caller](surge-shuts-out-a-steady-caller.md)
- [One client's gzip bodies left others' writes unanswered](gzip-writes-hold-up-other-writers.md)
- [One client's uploads got every other write of over 64 KiB refused](slow-uploads-shut-out-other-writers.md)
- [One costly reader failed other feeds' reads](costly-reader-fails-others.md)
- [Single posts stayed overweighted after a flood of costly ones](single-posts-stay-overweighted-after-a-flood.md)
- [Small bulk writes starved a larger one](small-batches-starve-a-larger-one.md)
- [The catch-up after a flood was taken for too slow](catch-up-after-a-flood-is-taken-for-too-slow.md)
- [Three long reviews got a feed's readers 503](three-long-posts-refuse-readers.md)
- [Under a flood, cuts waited for starved flushes](cuts-wait-for-starved-flushes.md)
- [Waiting refreshes ended a gateway](waiting-refreshes-kill-gateway.md)
- [With the link up, a surge of live batches failed the other side's reads (partly fixed)](live-batches-fail-reads-abroad.md)

## Proxies and HTTP

Scripts: `faults/proxies`.

- [All gateways were unready for a moment](all-gateways-are-unready-for-a-moment.md)
- [A command that a proxy had held took effect after a later one](proxy-delivers-an-abandoned-command.md)
- [Behind nginx, a batcher did not recognize a down archive](nginx-hides-a-down-archive-from-a-batcher.md)
- [`openapi.json` listed no 421, and no 403 for an app's reads](openapi-lacks-421-and-403.md)
- [The shipped HAProxy file refused every call when a list node was lost](lost-list-node-shuts-the-shipped-haproxy.md)
- [The shipped HAProxy file refused long URLs](shipped-haproxy-refuses-long-urls.md)
- [The shipped HAProxy file was late to say that its side is ready](shipped-haproxy-is-late-to-say-ready.md)
- [The shipped nginx file broke a large, slow export](shipped-nginx-breaks-a-large-slow-export.md)
- [The shipped nginx file failed every call in a rolling restart](shipped-nginx-fails-calls-in-a-rolling-restart.md)
- [The shipped nginx file kept calling a dead machine](shipped-nginx-keeps-calling-a-dead-machine.md)
- [The shipped nginx file's repeat of a 503 took too long, and hid what was saved](shipped-nginx-repeats-a-writes-503.md)
- [The time for a request's head ran wrongly](time-for-a-head-ran-wrongly.md)
- [With three gateways, the shipped nginx file repeated a read's 503 past the clients' timeout](shipped-nginx-repeats-a-reads-503.md)

## Reads and refreshes

Scripts: `faults/reads`.

- [A busy feed's refreshes missed the posts that `abandon` showed](busy-chain-misses-the-posts-that-abandon-shows.md)
- [A chain of refreshes missed the posts that a refill brought back](refresh-misses-a-post-across-abandon.md)
- [A chosen id hid another post from a refresh](chosen-id-hides-a-post-from-a-refresh.md)
- [A cursor that held a joined session got 400](cursor-with-a-joined-session-gets-400.md)
- [A dead shard ended the watchers of all other shards](dead-shard-ends-other-watchers.md)
- [A flood of large batches or comments failed others' reads](flood-of-large-reads-fails-bystanders.md)
- [A frozen gateway held the read of a deleted post](frozen-gateway-holds-the-read-of-a-deleted-post.md)
- [A gateway that started after a partition did not know of it](restarted-gateway-forgets-time-behind.md)
- [A gateway that started in a catch-up refused reads](gateway-started-in-a-catch-up-refuses-reads.md)
- [A gateway that was suspended hid how far behind it was](suspended-gateway-forgets-time-behind.md)
- [A hot set kept wrong values that the stores had got rid of, or never had](hot-set-keeps-wrong-values.md)
- [A read behind very many dead entries lost its work, and held others up](read-behind-dead-entries-loses-its-work.md)
- [A refilled side gave a `top` of over 10 KB](refilled-side-gives-tops-over-ten-kb.md)
- [A refilled side that abandoned the other made every chain of refreshes reload](refilled-side-that-abandons-makes-every-chain-reload.md)
- [A refresh chain from before the upgrade keeps the public hash](chain-from-before-the-upgrade-keeps-the-public-hash.md)
- [A refresh skipped a post for good after an unfollow](refresh-skips-a-post-after-an-unfollow.md)
- [A restarted control node kept a gateway at 503](restarted-control-node-keeps-a-gateway-at-503.md)
- [A survivor's own outage counted toward a refresh's two minutes](survivors-outage-counts-toward-a-refresh.md)
- [A watcher's event lacked its viewer's saved write, or came late](watchers-event-lacks-own-write.md)
- [A watcher's events lacked its viewer's new writes](watched-counters-lack-own-writes.md)
- [After a rollback, a list copy answered until its verdict](uncompared-list-copy-answers-until-its-verdict.md)
- [An empty page was sent with no body](empty-page-has-no-body.md)
- [Did the late answers after a partition say that they were behind?](late-answers-after-a-partition.md)
- [Fast clocks made a refresh skip posts if the app told no time](fast-clocks-skip-posts-of-an-app-that-tells-no-time.md)
- [Marks of deleted posts crowded out those of hidden ones](marks-of-deleted-posts-crowd-out-hidden-ones.md)
- [Marks of vanished posts made a quiet feed's refreshes repeat](vanished-posts-make-refreshes-repeat.md)
- [One wrong clock hid how far behind a side was](one-wrong-clock-hides-how-far-behind.md)
- [Reads behind a long run of blocked users always got 503](reads-behind-blocked-users-always-get-503.md)
- [Reads in a new cluster's first seconds took over a second](first-reads-of-a-cluster-are-slow.md)
- [The first page behind very many dead entries was slow, or got 503](first-page-behind-dead-entries-is-slow.md)
- [The first refresh of a feed that was empty skipped posts](refresh-of-an-empty-feed-skips-posts.md)
- [The slow clocks of an abandoned side made refreshes repeat posts](dead-clocks-make-refreshes-repeat.md)
- [Two fast clocks made a refresh skip posts](fast-clocks-make-a-refresh-skip-posts.md)

## Refills and abandoned data centers

Scripts: `faults/refill`.

- [A failed `refill` struck at later restarts](failed-refill-strikes-at-the-next-restart.md)
- [A frozen leader of the survivor stopped the refilled side](frozen-survivor-halts-the-refilled-side.md)
- [A gateway of an abandoned side acknowledged writes again after a restart](restarted-gateway-ignores-abandonment.md)
- [A lone data center could never serve its whole log again](lone-side-never-serves-its-log-again.md)
- [A refill beside a dead gateway hid later losses](refill-beside-a-dead-gateway-has-no-era.md)
- [A refill dropped an acknowledged event that only followers had](refill-drops-a-followers-last-entry.md)
- [A refill from a stopped source stood still](refill-from-a-stopped-source-stands-still.md)
- [A refill hung on a bad sector of the survivor's leader](refill-hangs-on-a-bad-sector-of-the-survivors-leader.md)
- [A refill passed over a drained log node that was down](refill-passes-over-a-drained-node-that-is-down.md)
- [A refill saved a content that got 409](refill-saves-a-content-that-got-409.md)
- [A refill skipped a log that was given away, and the node deleted it](refill-deletes-a-given-log-that-is-the-last-copy.md)
- [A refill stalls the survivor](refill-stalls-the-survivor.md)
- [A refill stopped on the empty log of a refused start](refill-stops-on-the-empty-log-of-a-refused-start.md)
- [A refill that its source had not accepted passes for a new one for ever](stale-refill-passes-for-a-new-one.md)
- [A refill that was started over asked to accept a loss](refill-started-over-asks-to-accept-a-loss.md)
- [A refill took its first cut from a source whose disks nobody had confirmed](refill-trusts-a-source-on-old-disks.md)
- [A refilled side served while old logs waited on nodes with no seat](refilled-side-serves-while-a-stranded-log-waits.md)
- [A refused `abandon` stopped the other side](refused-abandon-stops-the-other-side.md)
- [A replaced data center goes on while it reaches none of the other side's control nodes](replaced-data-center-without-control-abroad-goes-on.md)
- [A side that had stopped confirmed the other's old disks](stopped-side-confirms-old-disks.md)
- [A side that was once refilled needed all its log nodes after a restart](once-refilled-side-needs-all-log-nodes-after-a-restart.md)
- [A survivor gave way in a cluster that had once had a lone refill](once-lone-survivor-gives-way.md)
- [`abandon` shows later events without earlier ones](abandon-shows-events-past-a-gap.md)
- [`abandon` was undone by a refill, and refused in a join](abandon-beside-a-refill-or-join.md)
- [After a power cut, a refill dropped an acknowledged event](refill-drops-an-acknowledged-rival-after-a-power-cut.md)
- [After a power cut, a refill dropped the leader's last acknowledged event](refill-drops-a-leaders-last-entry.md)
- [After a refill, the survivor showed events in a new order](refill-reorders-actors-abroad.md)
- [After `abandon`, mirrored events were never shown or exported](abandon-hides-mirrored-events.md)
- [An abandoned side that refilled itself stopped the survivor](lone-refill-outranks-the-survivor.md)
- [An abandoned side without control went on acknowledging writes](abandoned-side-without-control-acknowledges.md)
- [Beside old disks that had abandoned it, the wrong side stopped, or neither](old-disks-that-had-abandoned-the-other-side.md)
- [`refill --alone` served an empty side](resumed-lone-refill-serves-an-empty-side.md)
- [`refill --from-stopped` never ended](refill-from-stopped-never-ends.md)
- [`refill --from-stopped` waited for late restarts, and ended too soon](refill-from-stopped-waits-for-late-restarts.md)
- [`refill` claimed old logs that older nodes never read](refill-claims-old-logs-that-older-nodes-never-read.md)
- [`refill` in a copied folder acted on the original](refill-of-a-copied-folder-acts-on-the-original.md)
- [`refill` refused a disk that turned up later](refill-refuses-a-disk-that-turns-up-later.md)
- [`refill` refused a side that had lost two log disks](refill-refuses-a-side-that-lost-two-log-disks.md)
- [`refill` started a local cluster's gateways and stores twice](refill-starts-gateways-and-stores-twice.md)
- [The old machines of a replaced data center went on acknowledging](replaced-data-center-goes-on-acknowledging.md)
- [Two sides that had each refilled themselves both served for good](two-lone-refills-both-serve.md)

## The log and its replicas

Scripts: `faults/replicas`.

- [A bad sector across the commit point was never mended](bad-sector-across-the-commit-point-is-never-mended.md)
- [A bad sector in a Raft log's newest file ended the node](bad-sector-in-the-newest-log-file.md)
- [A brief read error at a start kept a side down](brief-read-error-at-a-start-keeps-a-side-down.md)
- [A clean stop left no receipt that could be used](clean-stop-leaves-no-receipt.md)
- [A damaged last entry was never repaired](damaged-last-entry-is-never-repaired.md)
- [A disk that hung kept a node from hearing that seats had moved](hung-disk-hides-the-moves-of-seats.md)
- [A failed sync cost a leader its restart proof](failed-sync-costs-the-restart-proof.md)
- [A follower of control forwarded all polls for a minute](follower-forwards-all-polls.md)
- [A follower that fell behind stayed out until the load ended](slow-follower-stays-out-of-raft.md)
- [A full /dev/shm cost the restart proof for good](full-shm-costs-the-restart-proof.md)
- [A full log node that wins elections keeps the lead for up to 30 s](flawed-leader-waits-out-its-patience.md)
- [A full log node took the lead back, and failed writes](full-log-node-takes-the-lead-back-and-fails-writes.md)
- [A hand-over refused writes](hand-over-refuses-writes.md)
- [A lone member kept the mark of a stop that had ended](lone-member-keeps-the-mark-of-a-stop.md)
- [A machine that was replaced before the upgrade ousted its successor](stale-file-ousts-a-node-replaced-before-the-upgrade.md)
- [A post directory's rebuild idled whenever its store was behind](post-directory-rebuild-idles.md)
- [A Raft group sat out half a minute after its fault had gone](elections-back-off-for-half-a-minute.md)
- [A replaced machine could move a log seat](replaced-machine-moves-a-seat.md)
- [A replaced machine formed a second majority](replaced-machine-forms-a-second-majority.md)
- [A replaced machine's old admissions oust its successor](old-admissions-oust-a-new-machine.md)
- [A replacement never joined past its leader's bad sector](replacement-never-joins-past-leaders-bad-sector.md)
- [A stall that all nodes shared set off hand-overs](a-shared-stall-sets-off-hand-overs.md)
- [A starved control node kept getting the lead back](starved-control-leader-keeps-getting-the-lead-back.md)
- [A store that did not answer passed a starting log's check](silent-store-passes-a-logs-check.md)
- [A write that had timed out blamed a change of leader](timed-out-write-blames-a-change-of-leader.md)
- [An emptied log node ran out of memory while it copied a long history](emptied-log-node-runs-out-of-memory.md)
- [An old receipt let a replica forget a saved event](old-receipt-lets-a-replica-forget-a-saved-event.md)
- [An older cluster file let a replaced machine vote, and revived a token](stale-file-lets-a-replaced-machine-vote.md)
- [Beside a member that took no calls, a crash stopped the data center](deaf-member-keeps-ending-a-pledge.md)
- [Deleting large files stalled acknowledgements](deleted-files-stall-acknowledgements.md)
- [Failed writes to a segment, the roster and a mark were passed over](failed-writes-of-the-log-are-passed-over.md)
- [Many partitions ended log nodes](many-partitions-end-log-nodes.md)
- [Many partitions of small events ended log nodes](many-partitions-of-small-events-end-log-nodes.md)
- [No leader was elected beside one slow disk](no-leader-is-elected-beside-a-slow-disk.md)
- [No leader was elected while all syncs were slow](no-leader-is-elected-while-syncs-are-slow.md)
- [One death while a log seat moved stopped a data center](one-death-while-a-seat-moves-stops-a-side.md)
- [One slow control disk began a new term every 5 s](slow-control-disk-begins-a-term-every-5-s.md)
- [One unreadable file of old identities stopped a data center](one-bad-sector-in-old-identities-stops-a-data-center.md)
- [Raft cut off entries without keeping them](raft-cuts-off-entries-without-keeping-them.md)
- [Replicas that restarted together threw sound post directories away](restart-discards-post-directory.md)
- [Slow reads on one log disk stopped fresh writes](slow-reads-on-one-log-disk-stop-fresh-writes.md)
- [The first start's marker hid two lost logs](old-marker-lets-a-group-go-on-without-two-logs.md)
- [The restart proof lapsed under a node that was running](proof-lapses-under-a-running-node.md)

## A second move

Scripts: `faults/reshard`.

- [A drained target took over the reads](drained-target-takes-over.md)
- [A pause hung a second move's rollback](pause-hangs-a-second-moves-rollback.md)
- [A pause missed the source's rebalance](pause-misses-the-sources-rebalance.md)
- [A resharded cluster's file started a cluster that could not serve](resharded-file-starts-a-cluster-that-cannot-serve.md)
- [A rollback served a rebuilt source uncompared](rollback-serves-a-rebuilt-source-uncompared.md)
- [A second move cut over although a gateway could not read from its target](second-cutover-leaves-a-gateway-behind.md)
- [A second move never ended if the first move's third copy had been late](reshard-never-ends-after-a-late-third-copy.md)
- [A survivor could not reshard](survivor-cannot-reshard.md)
- [An added row node went to the other side's row store](added-row-node-goes-to-the-other-sides-row-store.md)
- [Four likes gave a false mismatch after a reshard](digests-depend-on-the-sharding.md)
- [In a second move, a rebuilt shard served although the other store could have checked it](rebuilt-shard-serves-beside-an-unasked-witness.md)
- [`migrate start` succeeded before the second move was open](start-succeeds-before-the-second-move-is-open.md)
- [One post from before the upgrade made every reshard fail](old-totals-fail-every-reshard.md)
- [Retired list nodes raised alerts in a second move](retired-list-nodes-raise-alerts-in-a-second-move.md)
- [The live page misleads in a second move, after `abandon`, and with no list store](live-page-misleads-in-a-second-move.md)
- [The source of a second move could not be verified](source-of-a-second-move-cannot-be-verified.md)
- [The wrong shard served on after a mismatch of the sums](wrong-shard-serves-on-after-a-mismatch-of-the-sums.md)
- [`verify` passed a wrong copy of the source](verify-passes-a-wrong-source-copy.md)

## Tokens and security

Scripts: `faults/security`.

- [A gateway with an empty disk obeyed a removed token for a moment](removed-token-works-on-an-empty-disk.md)
- [A removed token went on exporting](removed-token-goes-on-exporting.md)
- [A token that was removed by a hand edit came back](token-removed-by-hand-returns.md)
- [An ended intermediate passed if it was also in the authority](ended-intermediate-in-the-authority-is-taken.md)
- [An intermediate certificate ended with no warning](ended-intermediate-goes-unnoticed.md)
- [An interrupted `tokens rotate` lost the valid tokens](rotation-loses-the-valid-tokens.md)
- [Commands got 401 between a rotation and the copy of the file](commands-get-401-after-a-rotation.md)
- [`deploy` overwrote the authority's only key](deploy-overwrites-the-authority-key.md)
- [Faults that an operator met in the first day](operators-faults.md)
- [The token for watching a move could export every text](a-token-for-watching-exports-every-text.md)
- [`tls renew` failed beside a second authority](renew-fails-beside-a-second-authority.md)

## Sessions

Scripts: `faults/sessions`.

- [A 414 or 431 emptied the session](refused-call-empties-session.md)
- [A 414 or 431 let a read abroad miss its own write](session-is-wiped-by-414-and-431.md)
- [A clock that was behind hid a session's lost write](wrong-clock-hides-a-sessions-loss.md)
- [A gateway that missed a refill gave sessions a needless 409](gateway-that-misses-a-refill-spoils-sessions.md)
- [A lone survivor's restart gave sessions a needless 409](lone-survivor-gives-a-needless-409.md)
- [A made-up session stopped all writes at a gateway](made-up-session-stops-all-writes.md)
- [A paused gateway of the old release refused sessions](paused-old-gateway-refuses-sessions.md)
- [A session missed a write that was confirmed as a duplicate](session-misses-write-confirmed-as-duplicate.md)
- [A side that lost nothing gives its readers 409](quiet-side-put-back-gives-a-needless-409.md)
- [A standard EventSource's counters could fall](last-event-id-is-ignored.md)
- [A write that was resent to the other side erased its session's stamp](resent-write-unstamps-a-session.md)
- [After a lone refill, a session waited for a side of which it needed nothing](session-of-a-lone-refill-waits-for-the-other-side.md)
- [After a restore with other partitions, a session got 400 and not 409](session-gets-400-after-a-restore-with-other-partitions.md)
- [After a restore, a session was not told of its lost write](session-survives-restore-untold.md)
- [After all disks were put back, a session was not told of its lost write](session-survives-old-disks-on-both-sides.md)
- [Logs that went back behind a paused control hid a session's loss](logs-put-back-behind-a-paused-control-hide-a-sessions-loss.md)
- [The other data center did not tell a session of its lost write](session-abroad-misses-its-loss.md)
- [The session of a resent write lacked that write](session-misses-resent-write.md)

## The stores

Scripts: `faults/stores`.

- [A brief disk fault ended a list node's overflow for good](brief-disk-fault-ends-the-overflow.md)
- [A brief read error erased sound post directories](brief-read-error-erases-post-directories.md)
- [A brief read error erased sound row copies](brief-read-error-erases-row-copies.md)
- [A catch-up counted the list store's room twice](catch-up-counts-list-room-twice.md)
- [A cursor made a sound copy look damaged](a-cursor-makes-a-sound-copy-look-damaged.md)
- [A damaged byte in the list store's overflow was served](damaged-overflow-gives-wrong-answers.md)
- [A damaged copy on a disk that refused deletes ended its node](undeletable-copy-ends-its-node.md)
- [A digest held all its references on the heap](digest-holds-every-reference.md)
- [A drain freed a sound copy before the new one was built](drain-frees-a-sound-copy-first.md)
- [A list node could end while it was short of pages](copy-held-back-after-it-was-chosen.md)
- [A list node could not rebuild one large shard](list-node-cannot-rebuild.md)
- [A list node never returned after an import of blocks](list-node-never-returns-after-an-import-of-blocks.md)
- [A list node that was giving memory back reported twice for one cut](settling-list-node-reports-twice.md)
- [A reader that raced a delete could get a shortened file](reader-that-races-a-delete-gets-a-shortened-file.md)
- [A rebalance ends early after a change of leader](rebalance-wait-ends-early-after-a-change-of-leader.md)
- [A rebalance left a content shard with two copies](rebalance-leaves-a-content-shard-with-two-copies.md)
- [A restart overfilled a list node](list-restart-fills-store.md)
- [A restarted list node left a shard without its spare](restarted-list-node-lacks-a-spare.md)
- [A restarted serving copy waited behind the backfill](restarted-copy-waits-for-backfill.md)
- [A row copy that lost its manifest served unverified](copy-without-manifest-serves-unverified.md)
- [A row node that caught up filled its disk for good](catch-up-fills-row-disk-for-good.md)
- [A row node waited on after its disk had room](row-node-waits-on-after-its-disk-has-room.md)
- [A row node with a failed disk could not be drained](stuck-row-node-cannot-be-drained.md)
- [A saved fetch kept a shard's changes under a later range](saved-fetch-keeps-a-shard-past-its-range.md)
- [A shard's only live copy was dropped as a spare](last-list-copy-is-dropped-as-a-spare.md)
- [A store that stands still gets all writes refused](store-that-stands-still-refuses-all-writes.md)
- [A survey for garbage erased sound row copies](survey-erases-sound-row-copies.md)
- [An import of popular authors' posts filled a list node that had held it](weighted-import-fills-a-list-node.md)
- [An unfollow frees nothing in a full list store](unfollow-frees-nothing-in-a-full-list-store.md)
- [Deletes stall a full list store](deletes-stall-a-full-list-store.md)
- [Followers of 300 stars got 503 from an idle cluster](star-followers-get-503.md)
- [Four likes made the upgrade stop all reads](colliding-likes-stop-the-upgrade.md)
- [Ids that were chosen to collide stopped a data center's reads](chosen-ids-make-work-quadratic.md)
- [Many contents of one post stalled both data centers](many-contents-of-one-post-stall-both-sides.md)
- [One author's posts were held whole on the heap](prolific-author-ends-list-node.md)
- [One bad sector kept a row node from starting](bad-sector-stops-row-node.md)
- [One user's followers were held whole on the heap](star-followers-end-list-node.md)
- [One user's likes shut the list of another post's likers](other-posts-likers-shut-a-list.md)
- [One write of hides of long posts emptied serving list copies](takedown-of-long-posts-empties-list-copies.md)
- [Other places that might outgrow a store node's heap](other-sizes-by-estimate.md)
- [Reads got 503 in the catch-up after both sides had filled while parted](partition-overfills-list-store.md)
- [Row nodes with many shards took minutes to return after a crash](row-nodes-with-many-shards-take-minutes-to-return.md)
- [Sharing out a row node's cache was quadratic](short-cache-keeps-an-idle-row-node-busy.md)
- [Siblings lent copies that held no event](siblings-lend-empty-copies.md)
- [The disk probe passed on the page cache](disk-probe-passes-on-the-page-cache.md)
- [The smallest list node ran out of heap at every start](smallest-list-node-ends.md)
- [Turning spare list copies on or off failed calls](turning-spare-copies-on-or-off-fails-calls.md)

## Verification

Scripts: `faults/verification`.

- [A copy that lacked a block's mark passed verification](copy-without-a-blocks-mark-passes-verification.md)
- [A copy that went wrong after its verification still cut over](copy-goes-wrong-before-its-cutover.md)
- [A dead list node kept a failed shard down](dead-list-node-keeps-a-failed-shard-down.md)
- [A list copy that failed its verification barred its sound spare too](barred-list-copy-bars-its-sound-spare.md)
- [A mismatch was cleared without the copy that differed](mismatch-is-cleared-without-the-copy-that-differed.md)
- [A pause kept a mended list copy from serving](pause-keeps-a-mended-list-copy-barred.md)
- [A rollback handed the reads to a rebuilt list copy with no comparison](rebuilt-list-copy-serves-uncompared.md)
- [A rollback let a second list copy serve that was never compared](rollback-lets-an-uncompared-spare-serve.md)
- [A row node with a failed disk kept another's rebuilt copies barred](stuck-row-node-keeps-a-rebuilt-copy-barred.md)
- [A shard that missed its daily verification waited another day](shard-misses-its-daily-verification.md)
- [A verification that was called off erased a mismatch](called-off-verify-erases-a-mismatch.md)
- [A wrong list copy served on, although row copies had shown it wrong or could have](wrong-list-copy-serves-on.md)
- [After a change of leader, a repeated rollback let a wrong list copy serve](new-leader-lets-a-wrong-list-copy-serve.md)
- [After a mismatch, `start` let wrong row copies take over](start-after-a-mismatch-lets-wrong-rows-take-over.md)
- [No verification ended once a followed spammer was taken down](verification-stands-still-at-a-followed-spammer.md)
- [`resume --wait` waited for the dead witnesses of a rollback](resume-waits-for-dead-witnesses.md)
- [Row copies that all went wrong served on beside a right list copy](wrong-rows-serve-on-beside-a-right-list-copy.md)
- [Row copies that were all wrong in one way took over from a lost list copy](rows-take-over-without-a-witness.md)
- [While a rollback waited, rebuilt row copies were never verified](waiting-rollback-never-verifies.md)
- [With no majority, a pause of the list node let the wrong copies serve](no-majority-ends-in-the-wrong-copies-serving.md)
- [Wrong row copies that returned undid a rollback](wrong-witnesses-undo-a-rollback.md)

## Optional views

Scripts: `faults/views`.

- [A mismatch in a new view freed the serving list copy](new-views-mismatch-frees-the-serving-list-copy.md)
- [A mismatch in a view that did not serve yet failed all of its shard's reads](new-views-mismatch-fails-other-reads.md)
- [A pause did not stop a view's build](pause-does-not-stop-a-views-build.md)
- [A paused rebalance held the view of a copy that may be read](paused-rebalance-holds-a-view-that-is-verified.md)
- [A refill changed the state of a view](refill-changes-the-state-of-a-view.md)
- [A replaced list node left no room for its view](replaced-list-node-leaves-no-room-for-its-view.md)
- [A view serves before the other side's nodes know views](views-serve-before-the-other-side-knows-them.md)
- [A view that did not fit took the room of the copies beside it](unfit-view-takes-the-room-of-others.md)
- [Dead witnesses held up a new view](dead-witnesses-hold-up-a-new-view.md)
- [`views enable` hung beside a waiting rollback](views-enable-hangs-beside-a-waiting-rollback.md)

## Tests, checkers and benchmarks

- [A final check counted 10,802 wrong answers](final-check-counted-wrong-answers.md)
- [`bench node` called right feeds wrong](bench-node-calls-right-feeds-wrong.md)
- [`chaos` forbids a rival that was taken on old disks](chaos-forbids-a-rival-taken-on-old-disks.md)
- [`chaos` forbids the reload of a busy feed](chaos-forbids-the-reload-of-a-busy-feed.md)
- [`chaos` seemed to stall in its last step](chaos-seems-to-stall-while-it-checks.md)
- [Loosened bounds hid slow calls (partly fixed)](loosened-bounds-hid-slow-calls.md)
- [`SlowClientsTest` failed on a starved machine](slow-clients-test-fails-on-a-starved-machine.md)
- [Tests of the move had been loosened](move-tests-were-loosened.md)
- [The checker refused a true 409](checker-refuses-a-true-409.md)
- [Three seeds passed only because they took another course](seeds-that-passed-by-another-course.md)
