# The token for watching a move could export every text

## Found by

A model that read the guides.

## How it showed

The guides said to give a `read` token to whoever only watches the live page. That token may make every `GET`, and so read any feed and export the whole log.

## Fix

A `watch` token may get a fixed list of paths: the status, the history, the audit trail, its own name, the nodes and their metrics. It is a list of what is allowed, so a new call is closed to it.
The plan is left out, since the live page does not use it. The gateway that takes a call checks the token, so a call that is relayed to the other data center is covered too.

We read what those answers can hold:

| answer | what it says about the data |
| --- | --- |
| the status | totals of events and feed entries. A shard's `mismatch` and `detail` name a table and up to eight keys, which are ids. They never have a row's content |
| the audit trail | operators' token names and addresses, and nothing of the data |
| history, nodes and metrics | totals. No label names a user, post or restaurant |

The keys stay, since they are no event, feed or counter, and whoever watches a move must be able to report a mismatch.

## Upgrades

Release 0.6.1 refuses a cluster file with a scope that it does not know. That is the safe side: the token cannot pass for another kind. But such a node would follow no later file, and would not start again.
So `tokens add` asks the nodes for their release first. It cannot ask one that is down.

A roster stores a scope's ordinal, so `watch` is the last constant. A token crosses the wire only after a hand edit has dropped it, and by then every node has been upgraded.

## Test

`AdminTest.aWatchTokenGetsOnlyTheStatusTheNodesAndTheLivePage` tries every path of the OpenAPI document. `DashboardIT` signs in with such a token, and `UpgradeIT` asks for one before and after an upgrade.
