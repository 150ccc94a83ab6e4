# An abandoned command took effect after a later one

## Found by

An independent check of clients' records under faults, by a model. The docs of 0.4.0 admitted it for relayed commands.

## How it showed

`migrate start` timed out on a paused gateway, used the other one, and exited with 0. The operator rolled back. When the paused gateway went on, it sent the old `start`, and the data center cut over.

## Cause

Control took any command whenever it came. A request can lie in a gateway's socket, in the link to the other data center, or in the link to control.

## Fix

Each command names the last one that its sender knew of, and control records it only while that is still the last. Its id is a hash of that name, its content and a nonce, so a repeat is confirmed and not carried out again.

| sender | how it names the last command |
| --- | --- |
| `migrate` and the live page | they send the status's `last_command` as `after` |
| plain HTTP | the gateway takes it from its own status, then sees that the client's connection is still open, and only then sends. While the client waits, an overtaken command is sent again |
| plain HTTP, just after the gateway has stood still | the gateway uses what it knew before, since a proxy may keep the connection open |
| a relayed command | the first gateway asks the other side for it |

An id for each command alone would stop only repeats. `if_version` would not do either: a `rollback` of idle shards changes none, and a shard's own progress would void commands.

A command takes 10 ms longer, and a relayed one another round trip. One whose client half-closes its connection is refused unless it gives `after`. Without `after`, a request that a proxy holds and then delivers on an open connection
cannot be told from a new one. Gateways and control leaders of 0.4.0 do not check.

## Test

`HeldUpCommandsTest` holds a command in each of the three places, and `AbandonedCommandTest` closes a real connection. On 199fe28 the audit trail ends with the old `start`. `faults/move/paused_gateway_replays_old_start.py` passes.
