# A gateway that missed a refill gave sessions a needless 409

## Found by

The simulation, when refills were built. The history checker then excused it.

## How it showed

A gateway that could not reach control's leader still served reads. Their sessions were later told of a loss that they had not had.

## Cause

The gateway learned of refills only from control's leader, and of positions from any majority. It dated positions of the new history before the refill. It could also take them for an old session's lost ones.

## Fix

Control's replicas and the log send their count of refills with each position. An empty session takes that count. Any other takes no position until the gateway knows what the refill kept:
its read waits, and its write's answer waits for up to 3 s and is then 503. A page whose cursor has a session of another history waits too. At first it got 503 at once, and seed 70072 showed that on a sound survivor. The checker no longer excuses the 409.

It costs a last field in `Visible` and in `Appended`, and once after a refill up to one poll of control, half a second in a small cluster.

## Test

The simulation's `SessionsTest.aGatewayThatMissesARefillSpoilsNoSession` gets 409 on 199fe28. `SessionHistoryTest` covers the waits. It has no script.
