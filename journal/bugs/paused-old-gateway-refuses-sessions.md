Outdated: nodes now run only beside release 0.9.3 or later, and [one cluster version](../cluster-version.md) has replaced this check.

# A paused gateway of the old release refused sessions

## Found by

An independent test of the clients, by a model, on real processes.

## How it showed

In an upgrade from 0.5.0, the last old gateway was paused for 65 s. It came back ready, and gave 400 to every read with a session. That answer had an empty session, so the next read could miss the user's own write.

## Cause

Sessions get a new format once [eras](session-survives-old-disks-on-both-sides.md) begin, and those wait for the old gateways. One that had been silent for a minute counted as gone, as if it had to restart before it served again.

## Fix

Eras wait until every gateway in the cluster file has said that it reads them.

Cost: a gateway that is dead at the upgrade keeps eras from beginning until it is replaced. Sessions are then checked as in 0.5.0, and control names the gateway every ten minutes.

## Test

`StoredClusterTest.noSessionNamesAnEraWhileANodeMayBeOld`, which fails without the fix. The finder's script, which needs release 0.5.0, passes.
