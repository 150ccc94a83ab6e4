# What a log machine spends, and how many partitions it should hold

## The questions

These were written before the run. On one machine a packet and a wake-up cost a fraction of what they do between small virtual machines, and all replicas share one disk. So only separate machines can say:

1. What do a log machine's syncs, Raft's packets and the calls for own writes each cost, in cores and in the time of an acknowledgement?
2. Is one partition for every three log nodes better than one for each node? It has a third of the entries, syncs and appends, but loads its three nodes unevenly.
3. What bounds the load of a history once new followers' posts come from memory?

Six log machines a side, at half of the full rates, are the fewest that give each its full share and still have two partitions in either layout.
