# `refill` started a local cluster's gateways and stores twice

## Found by

[CI on a busy host](../runs/ci-of-0.12.0.md). In `refill_from_stopped_never_ends`, the command had not refilled a log of 20 events after 70 s, although both sides answered a moment later.

## Cause

It did not hang. Its time goes to starting Java processes, and it started too many. On a local cluster that was down, it started all 19. Then it restarted the lost side's nine, and the source's nine restarted because it had taken cuts back.

A node takes 4 to 6 s of a core until it is ready, and loads about 13,000 classes. The 19 processes also used 2.3 cores of a full machine while they had nothing to do, spread over all of their timers and heartbeats. So the nodes that only waited took the cores from those that worked.

The only fixed wait is one of about 3 s, in which the survivor's gateways must hear of the refill. It keeps sessions right, and stays.

## Fix

On a local cluster that is down, the command first starts only the log and control nodes. It starts the gateways and stores once the copy is on record, or 15 s after the refill has begun, or when it fails. That is 25 starts in place of 37.
Those nodes get no order. Like any node that was down during a refill, they drop what is of the earlier history by themselves.

## Runs

Each figure is one run on four cores of a machine that was otherwise full. It is the time from the end of `local down` until the last node was ready. A real-time loop took a share of each core.

| share taken | before | with the fix |
| --- | --- | --- |
| none | 58 s | 40 s |
| 30% | not run | 61 s |
| 35% | over 70 s, and still copying | 71 s |
| 50% | over 70 s, and the refill not yet on record | about 90 s |

The last two figures of the fix are of a form that started the rest about 3 s later.

**So the script's 70 s still fail with over a third of the cores gone,** although the refill goes on and ends.

## What was tried

- Starting the gateways and stores as soon as the refill had begun. With half of the cores taken, the source's three log nodes then needed 42 s for their restart, where they need 12 alone.
- An archive of the classes, on a node of a deployed cluster. Its start took 3.2 s of a core in place of 3.8. That does not pay for 60 MB that must be made anew for each build and each JDK.

In that node, half of the main thread's time went to setting up TLS, mostly in loading a second provider of ciphers and in deriving keys for a key store that lives only in memory. A local cluster has no TLS, so this was left.

## Test

`faults/refill/refill_starts_gateways_and_stores_twice.py` counts the starts, and fails without the fix.
