# Three things that no system can know, and the defaults for them

Current. Each of these was a known issue or a complaint. Each proof shows two runs which the deciding nodes cannot tell apart.

## A lone copy cannot be checked

**Proof.** Let all row copies of a shard be down, and let its list copy be rebuilt. In one run the list node computes rightly. In the other, a fault behind all checksums changes one value, and the node digests what it holds.
A digest means something only beside another one, and there is no other, so control has no ground to treat the two runs differently. It must let both copies serve, or neither. Computing a second copy elsewhere would be a witness, which is what is missing.

**Default.** Both serve. Serving neither would leave no way out of dead row nodes, while the specification says that a rollback works from every state. The same node also serves unchecked after any restart before a move.
The row copies are kept, and the first that returns is compared. If it differs, the list copy is [barred](trusting-the-list-copy.md).

**Test.** `ServingListCopyTest.aLoneListCopyServesUntilAWitnessSpeaksAgainstIt` plays both runs. It replaces a test that was expected to fail.

## A copy can go wrong after any verification

**Proof.** Take a verification that passes, and a read after it that one copy answers. In one run nothing happens between them. In the other, the copy's memory changes before its checksum is computed, or it applies one event wrongly.
Every message before the read is the same in both. So only a second, separate computation of that very answer can tell them apart, and that doubles the cost of every read.

**Default.** The time of wrong answers is bounded instead. Control verifies each shard once a day, at the throttled pace. CockroachDB's consistency checker and Ceph's scrub take the same way out.

| option | why it was or was not taken |
| --- | --- |
| Leave it to an operator's cron job | Defaults are to be safe |
| A timer in the leader | It never fires where leaders change more often than it runs |
| Fixed times of day, with no record | A turn is lost if there is no leader just then, and a cluster that is a minute old can get one |
| Control gives itself a `verify` command | It would push operators' commands out of the audit trail, and make their `after` fail |
| All shards at once | The load of a move's verification, once a day at an hour that nobody chose |
| **A recorded turn** | Taken. A record has the next shard and its time, and turns are a day divided by the shards apart. It costs one small record for each turn |

A shard that cannot be compared in its turn begins no verification, since one that waits would hold up `finish` and a rebalance. It [makes the turn up](bugs/shard-misses-its-daily-verification.md) later. Its missing copies raise an alert of their own. A turn also switches the throttle back on, as `start --no-throttle` was meant for the backfill.
While a second move has both stores, one shard's verification is every shard's, so only the first turn of the day is taken. The cost is that of one `migrate verify` a day. It was not timed under load.

**Test.** `DailyVerificationTest` and `SecondMoveTest`. In the simulation's storms, control's clocks jump by a day.

**A cutover on a verdict that is a minute old** is the same case, and was left as it is. That verdict was on live copies, so it covers their replay and catch-up. What they apply while other shards are built is no more checked than what they apply in the day after the cutover.
Another round of digests would move the start of that day by a minute, and [lengthen the move](third-copy.md#all-shards-at-once-or-each-by-itself). A hold has no such bound, and is always followed by another verdict. `FinalChecksTest` has the hold, the minute, and a copy that goes wrong within it.

## A log partition without a majority must stop reads

**Proof.** A write is acknowledged once two of three replicas have it. In one run, two replicas acknowledge a like and die before any other node hears of it. In the other, they die just before the like arrives.
All nodes that are left have heard the same in both. Three seconds later, an answer without the like breaks the promise of freshness in the first run, and no node could give one with it. The actor is unknown, and may have liked any post, so this holds for every page and for a post's counters.
It holds for any system in which a majority acknowledges. `Feedshift-Behind` is no way out, since the specification promises freshness in an event's home always.

The proof does not cover the few reads that depend on one actor alone, such as whether a user follows another. They stop too, since a gateway has one test of freshness for all reads.

**Default.** 503, and the clients' `fallbacks` lead to the other data center.

**Test.** `LostMajorityTest`.
