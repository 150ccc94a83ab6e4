# The runs

Each entry records measurements or checks of one commit, the worse runs too. [Performance](../../docs/performance.md) has the figures that stand today. The `.json` and `.svg` files here are the results that the entries link to.

| release | on separate machines | on one machine | checks under faults, and CI |
| --- | --- | --- | --- |
| 0.13.0 | [where the time goes](where-the-time-goes-in-0.13.0.md), [what slows writes in a fetch](what-slows-writes-in-a-fetch.md) | [moves](box-runs-of-0.13.0.md), [cost of the fixes](cost-of-0.13.0.md) | [checks and leads](checks-of-0.13.0.md) |
| 0.12.0 | [where the time goes](where-the-time-goes-in-0.12.0.md), with a lost zone, a power cut and a partition | [moves](box-runs-of-0.12.0.md), also beside the first version, in every shape, and with no throttle, a dead node and starved ones | [checks](checks-of-0.12.0.md), [CI](ci-of-0.12.0.md), [its scripts on starved cores](starved-scripts-of-0.12.0.md), [following the manual](following-the-manual.md) |
| 0.11.0 | [where the time goes](where-the-time-goes-in-0.11.0.md) | | [checks](checks-of-0.11.0.md), [CI](ci-of-0.11.0.md) |
| 0.10.0 | [where the time goes](where-the-time-goes-in-0.10.0.md) | [cost of the fixes](cost-of-0.10.0.md) | [checks](checks-of-0.10.0.md), [second checks](second-check-of-0.10.0.md), [CI](ci-of-0.10.0.md) |
| 0.9.3 | | [cost of the fixes](cost-of-0.9.3.md) | [each promise](promises-of-0.9.3.md), [fault runs](faults-of-0.9.3.md) |
| 0.9.2 | | [cost of the fixes](cost-of-0.9.2.md) | [fault runs](faults-of-0.9.2.md) |
| 0.9.1 | | [cost of the fixes](cost-of-0.9.1.md) | [fault runs](faults-of-0.9.1.md) |
| 0.9.0 | [full scale](full-run-of-0.9.0.md), with a partition and an emptied log node | [moves](box-runs-of-0.9.0.md) | [fault runs](faults-of-0.9.0.md) |
| 0.8.0 | [full scale](full-run-of-0.8.0.md), with a partition and a repair | [moves](box-runs-of-0.8.0.md) | [fault runs](faults-of-0.8.0.md) |
| 0.7.0 | [the first trial of the hot set](first-trial-of-the-hot-set.md) | [moves](box-runs-of-0.7.0.md) | |
| 0.6.1 | | [moves](runs-of-0.6.1.md) | [each promise](promises-of-0.6.1.md) |
| 0.6.0 | | [moves](runs-of-0.6.0.md) | |
| 0.5.0 | | [cost of the fixes](runs-of-0.5.0.md) | |
| 0.4.0 | [figures](figures-of-0.4.0.md) | [every run](runs-of-0.4.0.md) | |
| 0.3.0 | [its run](runs-of-0.3.0-separate.md) | [every run](runs-of-0.3.0.md), [figures](figures-of-0.3.0.md) | |
| 0.2.0 | [every run](runs-of-0.2.0.md), [figures](figures-of-0.2.0.md) | [every run](box-runs.md), [the other calls](call-costs-of-0.2.0.md) | [each promise](final-check.md), [what faults cost](first-fault-runs.md) |
| 0.1.0 | [every run](full-scale-runs.md), [figures](figures-of-0.1.0.md) | | |

## Runs that answer one question

| entry | question |
| --- | --- |
| [what-holds-the-fetch](what-holds-the-fetch.md) | How does a move's time fall with 6, 12 and 24 row machines? |
| [where-a-move-spends-its-cores](where-a-move-spends-its-cores.md) | What do the profiles of a move and a load show? |
| [relays-derive-beside-0.8.0](relays-derive-beside-0.8.0.md) | How do new row nodes fare beside those of 0.8.0? |
| [throttle-runs](throttle-runs.md) | What did the throttle's repair cost a move? |
| [the-write-path-at-full-scale](the-write-path-at-full-scale.md) | What holds up a load, an acknowledgement, and twice the peak? |
| [what-a-log-machine-spends](what-a-log-machine-spends.md) | What do syncs, packets and merges cost a log machine? |
| [what-a-page-waits-for](what-a-page-waits-for.md) | What does each part of a page take at the full rates, and why are there no leases? |
| [the-stall-after-an-eviction](the-stall-after-an-eviction.md) | Why do pages stall after the page cache is emptied? |
| [twice-the-peak](twice-the-peak.md) | How does a move fare at twice the peak, and with the `app` shape at full scale? |
| [five-hundred-machines](five-hundred-machines.md) | Why do one-core machines miss the floors? |
| [overlapping-procedures](overlapping-procedures.md) | What breaks when an operator's procedures overlap? |
