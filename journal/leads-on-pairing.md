# Leads on pairing that needed no fix

A record of release 0.9.2.

These came from readings of release 0.9.2. Each was dismissed by a further reading, and not by a run.

| lead | why it needs no fix |
| --- | --- |
| `Repair.takeIfOfLaterLog` trusts a member that is partly copied | An emptied member has no term until its copy is whole, so it counts as blank, and a blank third member proves nothing. As the source, it holds a prefix of the best log, and must still be no earlier than the third. |
| Vouching for a side that was long dead stops one that has refilled itself | It does so only if the dead side had abandoned the other, or knows more refills than the other's old logs did. That is [the rule](bugs/lone-refill-outranks-the-survivor.md) and is in the runbook. The vouched side serves, and a refill keeps the other's writes. |
| `StoppedGroupMark` can keep a stale "short" | The word holds only for an unchanged end of the log, and only until the replica next has a leader. Once control serves, any peer's survey deletes the mark. |
| A log node that was retired before 0.9.2 forces `--accept-loss` | Nothing shows that such a node holds no saved events. [Starting it once](bugs/refill-passes-over-a-drained-node-that-is-down.md) ends the need for the option. |
