# Machines that were given up, and do not know it

Current.

## The problem

Release 0.9.3 listed two bugs of one kind, each with a test that was expected to fail. An abandoned data center went on acknowledging writes while it reached no node that knew. So did two replaced log machines of one partition, with a gateway beside them.

## No system can stop an abandoned side

Take two runs. In the first, the link is cut, and stays so. The west must go on taking writes, for as long as the partition lasts. In the second, the link is cut at the same moment, and an operator later tells the east to abandon the west.
No message reaches the west in either run, so it gets the same inputs at the same times, and gives the same answers. It therefore acknowledges writes in the second run too. A lease would stop it in both, and so break the first.

Those acknowledgements are true: each event is on a majority of its home's log replicas, and the west's answers say that it is behind. So the safest default is the one in place. The west stops at the first word from the east, and its refill saves those writes.
`AbandonedSideTest.whatItAcknowledgesWhileNoneOfItsNodesHearsOfItIsKept` asserts all of that. It replaces a test that demanded the refusal.

## Two replaced machines

The same argument holds for them. In one run, a gateway and two log replicas lose their third replica and control, and must take writes. In the other, both were also replaced. Here the premise is our own choice, since we could refuse writes while control is down.

| option | result |
| --- | --- |
| Take no write after five seconds without control | Tried. The island then acknowledges for five seconds, not for none, and every outage of control [becomes an outage of writes](first-cut-of-an-era.md) |
| **Never let two old machines be a majority** | Chosen |

A new machine greets both of its peers before it joins, and they record that its predecessor is out. So once the first replacement has joined, no two old machines can work together. `nodes replace` now refuses a group's second member until then.
That also guards against the larger danger, which is to discard the only two disks that hold an event.

A node that was replaced long ago may be unready only because it has restarted, and waits for the dead member. It counts as joined if each of its logs has served, or the command would refuse the very step that its own advice names.

`--accept-loss` overrides the refusal, as the replacement of a whole data center needs. The island then answers no reads and keeps its writes on its disks, from which the runbook's steps bring them back.
`ReplacedMachineTest.twoReplacedLogMachinesThatHearOfNoReplacementKeepWhatTheyAcknowledge` asserts that. `ReplacementGuardTest` and `faults/replicas/replace_takes_two_members_of_a_group.py` have the refusal.
