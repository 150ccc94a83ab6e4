# The stall after an eviction

## The question

[The full run of 0.8.0](full-run-of-0.8.0.md) had its worst window when bench evicted the row store's files: row nodes stood still for about 130 ms. Does that come from the node's own locks, or from its machine?
A probe on a 32-core machine did not stall. Two machines of a row node's size can say whether theirs do.

## The probe

A small program mapped 1.5 GB, cached another 1 GB, and evicted both with the node's own calls. Meanwhile five threads each timed one thing every 2 ms: a mapped read, a plain read, an allocation, a new thread and a short sleep.

| guess | result |
| --- | --- |
| Unloading a mapping holds the process's address space, so a new thread or a page fault waits | Wrong. Unloading took 40 to 53 ms, and no probe took 1 ms. Unloading in slices changed nothing |
| Two seconds later, the guest reports its free pages to the host, which stops its processors | Wrong. No probe took 3 ms in the four seconds afterwards, on either of two kernels |

**So the cause is still unknown.** It struck only at the first of two evictions, which points at [discarded machine code](../discarded-code.md) or at something that is done only once.

## Most other slow seconds are the load machines'

I went through that run's seconds again. Nearly all with a page p99 over 30 ms also had the generator 5 to 40 ms behind its schedule, where it usually is 1.5.
Vetting the load machines for longer would not help: in the 12 minutes of loading, one of the 24 lost half a core once, and in the traffic 18 of them did.
