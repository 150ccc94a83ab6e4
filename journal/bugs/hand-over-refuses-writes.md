# A hand-over refused writes

## Found by

[The full run of 0.11.0](../runs/where-the-time-goes-in-0.11.0.md).

## How it showed

At one of 91 hand-overs from a starved host, writes paused for 444 ms, and 22 got 503. They were saved when they were sent again.

## Cause

The old leader committed its last appends, and its answers were late. The gateway found the new leader, sent those appends again, and could not tell their own events from duplicates.
The run's answers were not kept, so this is inferred. It is the only way to a 503 within six seconds that I found in a hand-over, and 22 writes are about three of one gateway's rounds.

## Fix

Appends carry [a key](../repeated-appends.md), and [hand-overs stall less](../hand-overs.md).

## Test

`HandOverWritesTest`, of whose eight cases five fail on 0.11.0. `writes_fail_at_a_change_of_leader` shows it on real processes.
