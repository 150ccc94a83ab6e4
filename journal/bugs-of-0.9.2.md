# What 0.9.2 does about the bugs of 0.9.1

A record of that release. The [known issues](../docs/known-issues.md) say which bugs are open today.

Each fixed bug has a file in [bugs](bugs), and a line in the [changelog](../CHANGELOG.md). This page lists the rest. The README's [known issues](../docs/known-issues.md) name their tests.
[What the fixes cost](runs/cost-of-0.9.2.md), [the fault runs](runs/faults-of-0.9.2.md) and [the stated limits](limits-of-0.9.2.md) have pages of their own.

## Open, with a fix left to try

| bug | state |
| --- | --- |
| [A stale refill passes for a new one](bugs/stale-refill-passes-for-a-new-one.md) | No fix was tried. It needs a change of formats |
| [A replaced data center goes on](bugs/replaced-data-center-without-control-abroad-goes-on.md) | It asks only the other side's control nodes. No fix was tried |
| [A copy of a cluster acts on its original](bugs/copy-of-a-cluster-acts-on-the-original.md) | Claims miss two kinds of copy, and the log's own deletes now carry such a copy's erasure to both of the original's sides. Any copy can add purged texts |
| [Chosen ids](bugs/chosen-ids-make-work-quadratic.md#what-is-left) | The cells of `likes` and the marks of refreshes still have public hashes. No fix was tried |
| [Old short texts](bugs/purge-leaves-a-short-text.md) | They cannot be erased in place. The purge now says so |
| [An erased post outlives its delete](bugs/erased-post-outlives-its-delete.md) | Its fix lets `--since` repeat a delete. A silent log node of 0.9.1 may count such deletes |
| [Nodes that missed the upgrade](bugs/old-store-node-misreads-erased-texts.md) | A log machine that is replaced by one on 0.9.0 is not kept out |
| [Old totals](bugs/old-totals-fail-every-reshard.md) | They stay until a verification. A damaged copy of `graph` from before 0.9.2 is replayed, but not barred meanwhile |
| A needless 409 after a restore | It needs a new version of the tokens. No fix was tried |
| A deeper loss is never told | It remains for a 409 that another process reports |
| Two control nodes with an older file | They still undo a replacement if the emptied one restarts in between |
| Destroyed last records | By reading, the repair could take a stale entry of the same size, if a second disk of the group has gone back too |
| [A torn gzip piece before the next](bugs/torn-gzip-piece-saves-a-garbled-event.md) | No fix was tried |
| [nginx repeats a write's 503](bugs/shipped-nginx-repeats-a-writes-503.md) | New events can count as duplicates. No fix was tried |
| [Costly live posts](bugs/costly-live-posts-fail-reads.md), [a starved node](bugs/starved-node-gets-the-most-cuts.md) | Both fail fewer reads. Mirrored posts are still weighed by number |
| A refill stalls the survivor | No fix was built |
| [A move stalls writes](bugs/deleted-files-stall-acknowledgements.md) | One cause is mended. A run at `box` [stalled again](runs/cost-of-0.9.2.md) after that |
| [A cluster's first reads](bugs/first-reads-of-a-cluster-are-slow.md) | `chaos` fills four cores, and the slow reads come with its first move. So it is not yet in CI |
| "Bad file descriptor" | Reading every raw open and close, and one trace, found no cause |

## Argued to have no fix

- [`abandon` shows later events without earlier ones](bugs/abandon-shows-events-past-a-gap.md). A fix of 0.9.1 causes this, and the bug that it mended was worse.
- An abandoned side or two replaced machines that hear nothing take writes.
- An erased text's hash lets someone test guesses, since a resend must be told from other content.
- A list store that is truly full refuses writes.

## Tried and taken back

- `import` enabled the views that an export named. A system test showed it doing so for good in a cluster that served. A restore now has that as a step.
- `move.py begin` failed after `end`. But each step must be safe to repeat, and `copy` already names an ended move.

## Not reached

- Slow links, a small MTU on one link, and fair shares behind a proxy.
- The bounds that were loosened before 0.9.0, in `WriteFlowTest` and `ReadPathTest`. `bench` and the fault scripts still read mostly through the hot sets.
- The things that were seen only once, and a run of the tests on two cores.
- Leads: `HomeHistory.addInParts` may reorder events abroad after control's disks go back. A view's reads got 501 in place of 503 in a lone refill. `StoreRole.isStuckNewcomer` miscounts seats while a shard gains copies.
  An old log that is moved to another node may use the wrong prefix in the archive. Millions of lost deletes may keep a restored side unready for long.
  `StoreSums.subtract` leaves out three tables if any digest is of an old copy, so a target with wrong totals could pass.
