# A write took its detour through a dead gateway

## Found by

A run of `bench --faults zone` on eight full cores.

## How it showed

One write got no answer in 2 s, 15 s after its data center had lost a zone. A few others of that second took 1.6 s. No answer was wrong.

## Cause

When a leader is silent for 20 ms, a gateway tests the way through another gateway with an empty append. If that is answered, the next writes go around too.
But the detour passes to the next gateway whenever a call has waited for 15 ms, which is common on full cores. So the test went through the sound gateway, and the writes through the dead one, where they waited for the connection to be given up.

This is from reading, and from the test below. The run's logs do not say which way the write took.

## Fix

Only tests and reads, which are repeated anyway, try other gateways. A write goes through the one that has last answered.

`DetourTest.aWriteKeepsToASlowGatewayAndDoesNotTryADeadOne` is the test.
