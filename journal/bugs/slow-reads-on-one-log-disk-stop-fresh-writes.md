# Slow reads on one log disk stopped fresh writes

## Found by

An independent test of the log on real processes, by a model.

## How it showed

One log leader's disk took 100 ms for each read, while a caller repeated 100 old events a second. Other users' fresh posts hung for 6 to 12 s, and got 503.
It needs old identities that are not cached, so the script lowers `recent_identities` and `cache_mb`.

## Cause

Lookups of old identities ran on the workers, of which there is one for each core. Every post asks the old identities' filter there too, and so waited behind them.

## Fix

Lookups that must read the files of old identities run on the threads that are kept for disk waits. That goes for writes, mirrored events and the question whether events are known.

A hand-over for slow lookups was considered and not built. One large batch can take seconds on any disk, and would then pass the lead around without ever finishing.
So the repeats themselves stay slow on that disk: one of twelve got 503 in the script's run.

## Test

`faults/replicas/slow_reads_on_one_log_disk_stop_fresh_writes.py` failed twice without the fix. With it the slowest fresh write took 0.03 s.
The simulation cannot show the bug, since its pools have no fixed number of threads.
