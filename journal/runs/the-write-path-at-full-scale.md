# The write path at full scale

## The questions

These were written before the run. On one machine a load is bound by the cores that all nodes share, and a packet or a wake-up costs little. So only separate machines can say:

1. What holds the load of a history while no machine is full, and why does one side send more slowly than the other?
2. What does a slow commit wait for: the leader's sync, a follower's, a loop, or the way between them?
3. Do hand-overs from starved hosts help acknowledgements with eleven partitions?
4. What gives out first at twice the peak?

The answers depend on the slowest of many machines, so the cluster has the full scale's eleven log machines a side. Ten list machines with one copy each get the share of twenty with two.
