# Runs

Each file records measured runs of its time. [Performance](../../docs/performance.md) has the current figures.

- [Runs of 0.10.0 on one machine](box-runs-of-0.10.0.md)
- [Release 0.7.0 at `box`, beside 0.6.1](box-runs-of-0.7.0.md)
- [Runs of 0.8.0 on one machine](box-runs-of-0.8.0.md)
- [Runs of 0.9.0 on one machine](box-runs-of-0.9.0.md)
- [Fault runs on the way to 0.8.0](faults-of-0.8.0.md)
- [Fault runs on the way to 0.9.0](faults-of-0.9.0.md)
- [The first trial of the hot set on separate machines](first-trial-of-the-hot-set.md)
- [Five hundred machines, in place of a thousand](five-hundred-machines.md)
- [A full run of 0.8.0, with a partition and a repair](full-run-of-0.8.0.md)
- [A full run of 0.9.0](full-run-of-0.9.0.md)
- [Three full runs of 0.10.0](full-runs-of-0.10.0.md)
- [Do more machines meet the floors?](more-machines-for-the-floors.md)
- [Relays that derive, beside 0.8.0's row nodes](relays-derive-beside-0.8.0.md)
- [The targets, as of 0.10.0](targets-of-0.10.0.md)
- [The stall after an eviction](the-stall-after-an-eviction.md)
- [What a log machine spends, and how many partitions it should hold](what-a-log-machine-spends.md)
- [What a page waits for on busy hosts](what-a-page-waits-for.md)
- [Where a move spends its cores on separate machines](where-a-move-spends-its-cores.md)
