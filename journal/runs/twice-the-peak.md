# Twice the peak, and the `app` shape, at full scale

## The questions

These were written before the runs. One machine of 32 cores carries a twentieth of the rates, so it cannot answer them.

A slice of a quarter of the machines, in which each node has its full share of the traffic, asks:

1. Which role gives out first in a move at twice the peak, and does that fail any call?
2. What does a request with one event cost a gateway and the log, where a packet is dear?

One cluster of at most 512 cores, with the full history, then asks:

3. Does a move end at 600,000 events and 40,000 pages a second with no failed call and no wrong answer? A slice cannot say, since every feed node and hot set takes in all posts, and a write waits for the slowest of all partitions.
4. Does the `app` shape hold the floors at the full rates?
