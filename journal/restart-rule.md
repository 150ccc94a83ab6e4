# A restarted replica trusts nothing on its disk

Current after a reboot. After a crash of the process alone, [one peer is enough](crash-beside-a-dead-machine.md).

Raft assumes that a disk keeps its promises. A wiped disk, or one restored from a copy, breaks them
without a sign: the replica can help a lagging member elect a leader with a short history.

## Options

- **Rejoin under a new member id.** This heals a wiped disk, but an old disk does not know that it is old.
- **A coordinated restart**, in which all three leave Raft, exchange incarnation numbers and agree on a
  log. I began with this, and every step needed an answer to "what if one restarts here?".
- **Each replica decides alone**, from one answer of each peer. This is what `RejoinPlan` does.

Deciding alone works because every forgotten promise, a vote or an acknowledgement, was made to one of
the two peers before the restart. Answers given after the restart cover them all, and a call's answer
cannot come from before the call, so no incarnation numbers are needed.

- If one peer leads, and the other remembers its promises and knows no later term, the replica copies
  the leader's log, takes its term and gives it its vote.
- Otherwise it copies the log with the latest last term and index, and takes a term above all three.

A replica that finishes late is then only a slow follower. One that crashes midway starts over, and has
lost nothing, because copying removes an entry only where the better log contradicts it. A replica that
only fell behind or filled its disk still remembers its promises, and needs no answer from both.

The replica asks both peers itself, where I had planned for the leader to ask the other. That is as
safe and needs no extra round, but a replica that can reach only the leader stays out.

## What the tests showed

I weakened the rule to accept one peer's answer. Two directed tests failed, but 300 random runs all
passed: single faults seldom line up. With a compound fault added (a lagging member, an old disk, and
the only full log cut off), 34 of 300 runs failed. With the rule intact, 2,000 of 2,000 passed.

A directed test found a deadlock: replicas damaged in different places each refused the others' repair,
because a peer's batch ran into its own damage. A peer now sends what it has up to that point.

## Limits

An entry is on two disks when it is acknowledged. If both lose it before the third has it, it is gone, and [the group stops](lost-disks.md).
If the replica's user had already been given it, the replica stays out and says so. With one member dead
and another restarted, the group waits for the third, unless that [stop was clean](replica-states.md). An empty replacement
counts as the third, so there is no override; see changing-machines.md.
