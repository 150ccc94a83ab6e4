# A purge made writes of old events fail

## Found by

An independent test of erasure, by a model.

## How it showed

While a purge worked through a sound bucket, every write of an old event got 503 after 4 seconds.

## Cause

Each replica took one of the node's eight archive threads for a whole object. With eight partitions or more, the look-ups of old identities waited behind them. Each draft also checked the free space only once, so together they could use up the disk's reserve.

## Fix

A node rewrites at most two objects at once and uploads at most four, which leaves two threads free. A draft checks the room before each write. The cost is that a purge of a large archive takes up to four times as long.

## Test

`LimitedExecutorTest` shows the limit, and `faults/erasure/purge_refuses_old_writes_on_a_healthy_bucket.py` the bug.
