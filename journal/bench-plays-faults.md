# The benchmark plays faults itself

Current.

## The problem

The workload has floors for a lost machine and for a partition, and nothing measured them. `chaos` checks answers under light traffic, and the one partition at full rates was cut by hand.
That run counted 91,462 unanswered writes, which were the generator's own repeats across the cut link, and it did not record which answers had `Feedshift-Behind`.

## Choices

| question | options | chosen |
| --- | --- | --- |
| how 16 faults all fall in mid-move | a move for each, which at `box` is over 20 minutes; one move that `migrate limit` stretches, which is no longer the real load; as many as fit in each ordinary move | the last. A fault begins once the east's progress is 0.2 or more, and a move that is past 0.9 first ends, is verified and is rolled back |
| how to starve a node | a cgroup's quota, which needs root and takes nothing from a node that uses less; stops of 0.3 to 2 s, as in `chaos`; stops of 10 ms in every 20 | the last, since the floor is about losing half of the cores. One shell sends all the signals |
| when a killed list node returns | after 10 s like the others; once its shards have moved | the latter. Otherwise its rebuild races the row copies, and the figure measures neither |
| how bench learns of someone else's cut | from its own calls across the link; from a file | the file stays. A call notices a heal up to 3 s late, which would flatter the catch-up |

The first trial played a fault "at 100% of a move". The other gateway's status still showed the rollback, with its progress.

## The final check

Since the hot set, the final check read nearly all posts and counters from the gateways. A parameter that only bypasses the set would cover the whole sample, but it needs a change to the read path, and older releases would refuse it.
Pages that are gathered key by key bypass it already. They take about 90 ms for ten entries, so the check reads only the top ten of one feed in 32 that way. At `small` that is 14,718 entries beside 2.8M.
It finds a fault that spoils one entry in a few thousand. Rarer ones are left to the move's digests.

## First figures

This was one run at `small`, with all nodes and the generator on four cores of a busy machine. No answer was wrong, and no call failed in the west.

| fault in the east | failed calls | longest write | whole again after |
| --- | --- | --- | --- |
| a gateway starved for 4 s | 0 | 207 ms | at once |
| a log leader frozen for 4 s | 0 | 549 ms | 0.4 s |
| control's leader killed, which also led a partition | 1 write | 606 ms | 8.2 s |
| the list node killed at 24% | 162 reads, in 8 s | 113 ms | 47 s |
| the link cut for 10 s | 0 | 57 ms | 0.3 s |

## A zone and a power cut

Both are played on the row store, as their floors say. [The runs](power-cut.md#the-runs) have the figures.

| question | options | chosen |
| --- | --- | --- |
| how a machine loses power | a kill, whose closed connections tell every peer at once; a stop, and a kill at the end | the latter, which is the harder case |
| unsynced writes | a file system for each node, which needs root; keeping them | keeping them. The simulation drops them |
| the page cache | `dd` for each file after the kill, which took 30 s on full cores; the node's own eviction just before the cut | the latter |
| how the nodes start | `local start`; `feedshift node` | the latter, so that the launcher's time counts |
| how bench learns of someone else's outage | from a file, as for a cut link; from its own failed reads | the latter. A run on separate machines had counted 193 late probes as wrong. Only two seconds with no served read count, and an answer without `Feedshift-Behind` is never excused |
| when a call counts as failed | when it was sent; when it failed | when it was sent. A read that went to a silent gateway in the first second times out ten seconds later |
