# `refill` refused a disk that turned up later

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

One old log disk with five acknowledged events was put into a refilled side. Its node asked for an empty folder, and `refill` left the side alone.

## Cause

`refill` asked only whether the side served.

## Fix

A log node says whether its group keeps it out for a log of this same data center, and `refill` then goes ahead. That includes a fork within one lineage. The node's message now names `refill` before an empty folder.

Letting the node set its log aside by itself was not built: it could be the one with the right history, while the other two are on old disks.

## Test

`RefillAgainIT`. `faults/refill/refill_refuses_a_disk_that_turns_up_later.py` fails on 199fe28, and passes.
