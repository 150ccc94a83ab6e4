# A Redis failover made the copy skip rows

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A replica took over during `move.py copy`. The copy exited with 0, and lacked a quarter of the rows.

## Cause

A `SCAN` cursor means something only to the process that gave it, and redis-py connects again without a word.

## Fix

Each `SCAN` and `SSCAN` runs in one transaction with `INFO server`, and the copy fails if `run_id` has changed. Keeping one connection would not have been enough behind a proxy that hides the switch. Each kind of key now has a scan of its own, so an unrelated key that is not UTF-8 never reaches the script. The cost is three passes over the keys, and an `INFO` for each page.

## Test

`RedisMoveIT.aCopyFailsIfAnotherRedisProcessTakesOver`, and the script `redis_failover_makes_the_copy_skip_rows`.
