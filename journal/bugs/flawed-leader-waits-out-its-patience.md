# A full log node that wins elections keeps the lead for up to 30 s

## Found by

`faults/replicas/full_log_node_takes_the_lead_back_and_fails_writes.py`, on a machine that was so overloaded that leaders lost their terms.

## How it showed

740 of 3,987 writes got 503 `disk_full`, most of them in one stretch of 25 s, although both peers had room.

## Cause

This is by reading, since the nodes' logs were not kept. A flawed member campaigns last, but can still win. It then hands over only once its patience has passed, which doubles each time, up to 30 s.
That keeps the lead from going round among members that are all flawed, but it also held when a peer was fit.

## Fix

A flawed leader hands over as soon as a peer has been fit for 2 s. It costs nothing.

## Test

`SlowMembersTest.aFlawedLeaderKeepsTheLeadOnlyWhileNoPeerIsFit`, which fails without the fix.
