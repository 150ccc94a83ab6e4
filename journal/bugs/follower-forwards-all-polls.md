# A follower of control forwarded all polls for a minute

## Found by

A profile of [the simulation of a thousand machines](../one-core-machines.md), by a model.

## How it showed

After the start, all gateways polled control's status through one follower, which got 4,670 messages a second.

## Cause

A follower [forwards the calls](one-cut-link-to-controls-leader-stops-reads.md) of a node that comes back after it was told who leads. A node also comes back if the new leader is not ready yet, or if one call is lost.
The follower sent it to the leader again only after a minute.

## Fix

The leader notes which nodes call it directly, as each gateway does with every replica. If it hears from one whose calls are being forwarded, it refuses one of those, and the follower sends the node back.
It does so once, since a link can carry calls and lose their answers. No message changed.

Sending callers back sooner by the clock was not taken, because each try costs a node that is really cut off a second or two. A store node calls only one replica, so it can still stay with a follower for a minute.

## Test

`ForwardingTest`, which fails without the fix.

The first form spent its one call on a gateway that had just been cut off, which `ForwardingTest` showed once starts took longer. A call that brings no direct request now does not count.
