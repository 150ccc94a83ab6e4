# The first trial of the hot set on separate machines

## The question

Only a stand-in for the hot set has run at the full rates. Does the real one keep up with the history's load and with 300,000 events a second,
what share of pages needs no gather at the full data size, and what is the page p99 on busy hosts? One machine cannot say: the share depends on the
data's size against a gateway's memory, and the tail on the machines' network and neighbours. The same run times the pipelined appends and the cheaper
live events. It takes the cluster of the last full run, with three more gateways a side for writes.
