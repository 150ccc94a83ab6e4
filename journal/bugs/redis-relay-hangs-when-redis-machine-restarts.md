# The Redis relay hung once Redis's machine had lost power

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

Redis was back with all its data, but no further change reached Feedshift, and the relay never exited.

## Cause

The connection had no timeout. The relay's blocking read had been acknowledged, so TCP had nothing to send again.

## Fix

`move.py` gives Redis 10 s for each connection and answer, and then exits, so that its supervisor starts it again. A copy now fails if Redis stalls for that long.

## Test

`RedisMoveIT.theRelayEndsIfRedisFallsSilent`, and the script `redis_relay_hangs_when_redis_machine_restarts`.
