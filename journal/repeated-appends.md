# Repeated appends

Current.

## The problem

A write's answer counts its events as `saved` or `duplicates`. When a gateway sent an append again, and the new leader found duplicates, they could be the first attempt's own events. So the gateway answered 503, although everything was saved.
That [refused writes at a hand-over](bugs/hand-over-refuses-writes.md), and about 30 at each loss of a log machine under load.

## The options

| option | verdict |
| --- | --- |
| wait for the first attempt's answer | It makes a write wait out the old leader's pause, and does nothing if that machine is dead |
| take a duplicate for one's own if it was saved after the first attempt left | Two requests with the same event would both count it as saved |
| a producer's id and sequence numbers, as in Kafka | Every replica keeps a table, which must survive restarts and be bounded. Our appends also need no order |
| **a random key for each append, stored in the entry** | Chosen. Only a repeat reads the keys, so nothing is indexed |

A repeat names a position that was committed before its first attempt. The leader reads the keys of its entries in memory from there on, and counts the events under that key as saved.
If those entries do not reach back so far, or one has events without a key, the leader does not claim to know, and the gateway answers 503 as before. That covers an upgrade, an old hub, and a leader that has just restarted.

A key takes 9 or 10 bytes, which is 0.7% of the log at the full rates. A key for each request would have taken 6%. So the writes of an append stay together when they are sent again, and apart from new ones.
A hub passes each gateway's key on, so with hubs the share is larger: about a tenth for appends of two events, by arithmetic.

## What is left

- A write that waits for the archive leaves its append. If that append was in doubt and held several writes, they fall back to 503.
- An append that a stalled link holds could now be repeated by the [detour](stalled-links.md). It still waits for its link, or for 6 s if only its answer was lost.
