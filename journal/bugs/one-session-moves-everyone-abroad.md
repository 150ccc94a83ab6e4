# One session's 503 sent all of a Java client's users abroad

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

In a partition, one read with a cookie from the west made the client shun both east gateways for 10 s. Other users then missed their own posts, or wrote on both sides and could read on neither.

## Cause

The client took every 503 for a failed gateway. The 503 of one costly read did the same with no partition.

## Fix

A gateway that is ready says so in its 503s, with `Feedshift-Ready`, and is not shunned. A read that it refuses goes to the fallbacks only if the problem's `field` names the session.
Otherwise the other side could lack the reader's own writes.

A 503 for replicas that have been out of reach for seconds lacks the header, since `/readyz` does not see one cut link.

Never shunning a gateway that answers would have been simpler, but in a real outage every write would then wait 6 s at each near gateway.

## Test

Two tests of the client's `SessionsTest` fail on 199fe28. `SessionHistoryTest` covers the gateway's part. `faults/clients/one_session_moves_everyone_abroad.py` passes.
