# A made-up session stopped all writes at a gateway

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

4,500 writes with a session whose count of refills was -2 got no answer. After them every write got 429 until the gateway restarted.

## Cause

The decoder took any count, and a list lookup threw. Only an answer gave a body's memory back, so each such request leaked its size.

## Fix

The session, cursor and position decoders check the range of every number. Any other exception in a handler now gets 500, which frees what
the request held, and a connection that ends on an exception frees its body too.

A first version also bounded a cursor's time by the year 9999. `TokensTest` showed that any time from 0 up has always been taken, and the fuzzing shows that it does no harm, so that bound went.

## Test

`MadeUpTokensTest` sends 8,400 altered tokens with valid checksums to whole simulated clusters, on both stores. On 199fe28 a gateway crashes. `faults/sessions/made_up_session_stops_all_writes.py` passes.
