# Changing machines

Current. [Log seats](log-seats.md) and [zones](zones.md) add to it.

A node's number is its place in the cluster file, and everything was computed from that list: Raft members,
list nodes and row replicas. Adding one row node would have moved most shards at once, at a different moment on
each node that read the file.

## Replacing: keep the number, change the address

I chose this over Raft membership changes. The restart rule already treats every restarted disk as possibly
empty, so a new machine under the old number is a case that the tests cover. What was missing was a way for
running nodes to learn an address, and a fence: the old machine may come back, and two processes would then speak
as one replica. A caller now states its own address in the handshake, and is refused if the server's file
disagrees. For the same reason `nodes replace` always gives the node another address.

I expected to need an override for a group with one member dead and another restarted, since a restarted replica
waits for both peers. It does not: the empty replacement's answer counts. The simulation tries each member as the
dead one, with one and with two others restarted, for the log and for control. On real processes, an import that
began as the replacement was launched ended 4.8 s later. An override could only have lost events.

The price is that log, control and list nodes cannot be added or removed.

## Placement: in control's records

| option | why not |
| --- | --- |
| Keep computing it from the file | files change at different moments, and a copy would be freed before its successor exists |
| Control follows its file by itself | a gateway that lacks the new file cannot reach the new node, and two leaders with different files would undo each other |
| Consistent or rendezvous hashing | a gateway sends one batch for each distinct set of replicas, and hashing gives nearly every shard its own set |

So a rebalance is a command, which the tool sends only once every node that answers has the same file, and its
result is recorded for each shard. `Balancer` keeps the teams, and takes the same shards from each when they grow
alike. From 3 to 24 nodes in steps of three, its test finds one set of replicas for each member of a team, and no
shard that moves between old nodes.

Stores needed no change: they already hold whatever the plan says. Nor did verification, which already picks up any
live copy that it has not seen. All of a shard's newcomers join together, since each replay reads the whole log, and
one at a time would have taken three.

The old copies stay for 2 s after gateways are sent elsewhere. When all three change at once, a gateway with the
last status would otherwise find nobody.

## What the tests showed

- 100 simulated runs of random drains under random faults, half of them also under random move commands, passed the
  history checker. So did changing all three row nodes with no fault declared, where a slow or failed call counts as
  a violation.
- `chaos --minutes 3 --faults drain,drain,drain,restart_in_turn,kill,wipe,freeze` made 5 drains and 2 rolling
  restarts of the log nodes: 70,349 answers checked, none wrong. A rolling restart held writes for at most 0.8 s, and
  14 had to be sent again, because a stopping leader does not hand over first.
- With 8.2M entries, TLS and no traffic, growing from three row nodes to six took 7.5 s, and draining the first three
  6.6 s, each from launching the command. I have no figure for page latency during a large rebalance.
