# Digesting during the build

Current for held moves. [A move that goes straight on](bugs/copy-goes-wrong-before-its-cutover.md) now names its cut once the copies are live, and a hold ends with another verification.
Its list copies are [read ahead](digests-ahead.md) in another way. The wait for a third copy, and how a late one is verified, are replaced by [third-copy](third-copy.md).

On separate machines, at a quarter of the data, the row copies were built after 45 s and the last cutover came at 135 s. A paced list digest took 8 s for
580 MiB, which is 90 s for a node at full scale, and began only when the row copies were live. A verification that went without a slower copy was then
repeated two or three times, on list nodes and on row nodes that served.

| option | verdict |
| --- | --- |
| Two list digests at once | It failed 15,257 reads on the busy list nodes |
| List digests with no pace | The same risk, for a third of the time at best |
| Digest the backfill's own cut | It would not cover the catch-up, where a backfill meets newer edits and deletes |
| Name a cut near the end of the fetch, at which each catch-up stops | Chosen. The list nodes have the whole build and catch-up for their digests |

All shards that replay together get one cut, since copies with different targets would each fetch by themselves. A row copy pins the cut on its way, and
digests it once it is live, so that the digest does not slow the chase. A copy that misses the cut, as after a restart, reports that, and all copies digest a new one.

The verification covers the backfill and the first catch-up. It no longer covers the later rounds, which run the same code; `migrate verify` does.

Control's leader keeps the digest that passed. A copy that was left out digests the same cut and is compared with that, so nodes that serve do nothing for it.
If it differs, or the leader has changed, all copies are compared again.

The wait for a third copy grew from a tenth of the replay to a third, and to 20 s at least in a long move. Without it, the other two carry half as many reads again.

Locally, at 0.006 of the full size, the list node had ended its 16 digests before the row nodes, and every copy was digested once. The gain on separate machines was not measured by itself.
