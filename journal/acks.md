# Where an acknowledgement's time goes

## The question for separate machines

The simulation counts a write's serial waits, but its nodes take no time to work and its packets are free. On one machine a packet costs a fifth of what it does
between small virtual machines, and no host withholds a core. So only separate machines can say:

1. Do pipelined appends still gain once each packet and each sync is paid for, and which gaps between rounds and between entries are best?
2. What is left in the slowest writes: the network, the leader's loop, or the syncs?
3. When a history is loaded into several list nodes, does flow control hold it back, or a stage of the stores?

The smallest cluster that gives a log node its full-scale load, in both data centers, has five log machines of 3 cores a side, and 64 cores in all.
