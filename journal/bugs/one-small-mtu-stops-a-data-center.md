# One machine with a wrong MTU stopped its data center

## Found by

A model that tried other systems' public bug reports on release 0.6.1, with a script on real processes.

## How it showed

The switch port of control's leader dropped packets of over 1,400 bytes. From 15 to 30 s later, 95 of 95 reads and half of the writes failed at a gateway on a sound machine. Killing the node failed none.

## Cause

A leader counted as fit while its heartbeats were answered, and those are small.

## Fix

Each replica sends 9 KiB to one of its peers twice a second, and gets them back (`PathWatch`). With five in a row unanswered it hands over, campaigns last, and is not given the lead.

I first meant to watch the age of the oldest uncommitted entry. That would miss control, whose entries are small while calls to it fail. And a follower has no commits of its own to watch,
so the preferred leader would have taken the lead back every 35 s.

My first version gave each call 2 s. `SlowMembersTest` then saw a needless hand-over on a link with a delay of 2.5 s, so late answers now count.

The rule for [starved hosts](../acks.md#starved-leaders) stays. Timing these calls could replace it, but two samples a second of a long-tailed delay are far noisier than the stolen time,
and a leader's busier loop would count against it. I did not try that.

Cost: each replica sends and receives 37 KB a second. A fault on only one of a leader's two links is not noticed, since its commits pass by the other.

## Test

`BlockedLeaderTest`, and `faults/links/one_small_mtu_stops_a_data_center.py`, in which 0 of 90 reads and 0 of 361 writes now fail.
