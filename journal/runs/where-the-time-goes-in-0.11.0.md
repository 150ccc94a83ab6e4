# Where the time goes in 0.11.0, at full scale

## The questions

[The run of 0.10.0](where-the-time-goes-in-0.10.0.md) was held by the log's pace, by one slow row machine and by late list digests. Its slow pages came from starved list and load machines. One machine cannot show whether the cures work where each node has a few cores and a network of its own.

- Where does the move's time go now that the log only sends events, and two copies cut over?
- Do the second list copy, the gateways' weights and the load machines' handovers keep the worst 10 s under 30 ms?
