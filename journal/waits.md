# When a wait ends

Current.

In 0.3.0 each `--wait` looked only at a shard's state and at the words of its `detail`. `verify --wait` succeeded on paused shards
with all row nodes dead, since a moved shard stays `moved` and had nothing to say. `cutover --wait` succeeded after another
operator's rollback, since `idle` also meant "never started". `resume --wait` ended at `ready`, before the cutover, and
`nodes rebalance --wait` ended at any stopped shard. A `start --wait` that was rolled back, or that waited for a dead node, never ended.

## Success

`Awaited` has one rule for each command. It reads the shard's goal beside its state, and compares with control's answer to the
command. A status older than that answer is ignored, since a gateway that cannot reach control gives the last one that it had.
A verification needs evidence of its own: the command voids `verified_cut`, and only a passed comparison sets it again.

A command that names no shards still passes over those that were never started, as a staged move relies on. It fails if
that leaves nothing in a data center.

## Giving up

| option | verdict |
| --- | --- |
| A limit on the whole wait | A move takes from seconds to an hour, so no default fits |
| A limit on time without progress | A digest or a sort shows none for minutes, so the limit must be long. It stays as the last resort, at 10 minutes |
| Fail as soon as a node is dead | A move goes on through restarts, and so should a script that waits for it |
| Control says which waits take an operator, and the command bears with those for 30 s | Chosen. Control knows which copies each step waits for, and whether all of them are dead or short of room |

Blocked time adds up until some shard gets further than it has been, so a copy that tries again and again ends the wait too.

A verification also waited for ever on a list copy that its node had given up, and so kept `finish` from freeing it.
It now leaves such a copy out, as it does a dead node's, and the command names it.
