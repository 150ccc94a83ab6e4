# Letting new types of events in

A node of 0.9.0 cannot read an event of a type that it does not know, and every event reaches the logs and stores of both data centers. So no gateway may take such an event while any node can still run that release.

## Where the record lies

I chose by reading the code, and built only the last option.

| option | against |
| --- | --- |
| Each gateway asks all nodes, as before the first erasure | Nothing is stored, so a restarted gateway would refuse while any node is down. Nothing keeps an old release from returning |
| A record in control's log, as for views | Every role would need a way to learn it, also from the other side |
| **A bit for each side in the roster** | It spreads within about a second, and not at once. In that second one gateway may take what another refuses |

Every node already stores the roster, trades it with both sides, and greets each control node of its own side every few seconds. So a greeting now says that its sender knows the types, and a control node sets its side's bit once all have said so. This takes no further call.
It does not wait for drained nodes, for list nodes after `finish`, or for a side that is absent or abandoned. A node that starts with `--new-cluster` on an empty folder sets both bits.

An older release is shut out twice. It refuses a folder whose roster has version 2, and on an empty folder its calls are refused, since its handshake lacks one byte.

## What is weak

- The runbook also uses `--new-cluster` when two disks of a group are lost. In the middle of an upgrade, that would shut out the nodes that are not upgraded yet, until they are.
- The simulation's roles share one `Layout` that no fence keeps, so at first every new event got 501 there.
- The record and the shut-out have not been run against real processes of 0.9.0.
