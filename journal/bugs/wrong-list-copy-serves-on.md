Outdated: a plain rollback [no longer lifts the bar](../trusting-the-list-copy.md), and what is left has [proofs and a daily verification](../limits-of-verification.md).

# A wrong list copy served on, although row copies had shown it wrong or could have

## Found by

A model, when it held [the stated limits](../limits-of-0.9.2.md) K11 and K12 against the specification.

## How it showed

- Before a cutover, a verification named the list copy as the odd one. It answered wrongly until an operator restarted its node.
- A rollback beside dead row nodes gave the reads to an uncompared list copy. The row nodes freed their copies when they returned, so nothing could find the fault any more.

## Cause

Control replayed a list copy only after a cutover, and a rollback freed the row copies whether or not they had been witnesses.

## Fix

Before a cutover, a list copy that no row copy agrees with is freed in the record of the verdict, and then replayed. No command and no new leader can spare it. That happens once for each mismatch.

A rollback that went without a comparison keeps the verified row copies. The shard shows as `idle`, and is compared when one of them is back. A mismatch then puts it on hold, so that the earlier rollback does not erase the finding.
The copies are given up at a rebalance, or after an hour in which none was live. No record has a new field. A leader of 0.9.2 frees the witnesses, and if it takes over just as a list copy is freed, a `start` or `rollback` brings that copy back.

It costs availability. Row copies that are all wrong now stop their shard's reads for one replay of the list copy. This fix caused two bugs, which are fixed too: [dead witnesses held up a new view](dead-witnesses-hold-up-a-new-view.md), and [a mismatch in a new view stopped reads](new-views-mismatch-frees-the-serving-list-copy.md).

| weighed | why not |
| --- | --- |
| The rollback waits for a witness, unless it is forced | The specification says that a rollback works from every state. With dead row nodes it is what ends the outage |
| Replay the row copies first | A copy that is known to be in doubt would answer for the whole of that replay |

### A list node that builds wrongly every time

At first the fresh list copy served uncompared, so such a node served its second build. Now a list copy that two separate row builds have outvoted is barred, in the record of the verdict. Control compares each fresh build by itself, and only agreement or a `rollback` lifts the bar.
The bar is a spare bit in the record. A leader of 0.9.2 ignores it. Row copies that differ only in an earlier release's totals bar nothing.

This costs availability, and was rejected once for that reason. Control cannot tell such a node from a bug in the row store's code or digests, and users' input has set off [such bugs](digests-depend-on-the-sharding.md).
So row copies that are all wrong in one way now stop their shard's reads until an operator comes, as they do after a cutover. The status says so, and a `rollback` ends the outage at once. A 503 was judged better than an answer that three copies contradict.
Replaying the row copies without an operator was weighed. It would destroy the evidence, and not help against a bug.

## What is left

- A `rollback` lets the fresh list copy serve, even one that is asked for before its comparison. So does a mismatch in which no two row copies agree.
- After a rollback without a witness, the list copy serves uncompared until one returns. It is as well proven as any list copy after a restart, since its replay is checked against the log's checksums.
- The source of a second move is not replayed before the cutover. Its copies are each other's witnesses, and the sums name no shard, so the whole data center would stop.
- A copy that goes wrong after its verification serves until the next one, and a view that is only on the list store is compared with nothing (K11). Copies that are all built wrongly in one way [have no witness](rows-take-over-without-a-witness.md) (K10).
  Each of these takes a machine that computes wrongly behind all checksums, or a bug. The specification's faults are crashes, pauses, restarts and partitions. Verifying at intervals would shorten the time of wrong answers, but only computing every answer twice would end them, and both are new features.

## Test

`ServingListCopyTest`, and `faults/verification/wrong_list_copy_serves_on_after_a_rollback.py`. `aListNodeThatAlwaysBuildsWronglyLosesItsReads` shows the bar. `aWrongListCopyDoesNotServeWhileNoRowCopyIsLive` shows the second thing that is left, and is expected to fail.
`Bench` required a holder in the serving store at every step. It now excuses a list copy from the verdict against it until it is a holder again.
