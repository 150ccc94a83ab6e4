# A refill dropped an acknowledged event that only followers had

## Found by

An independent test of the operator's tools, by a model. It came with [the fix for contents that got 409](refill-saves-a-content-that-got-409.md), and was in no release.

## How it showed

A side acknowledged a like and died, and its leader's disk was lost. It served from old disks, and took another content under that identity.
The followers' newest disks turned up. A refill then exited with 0, and left the first like in a `.not-saved` file.

## Cause

An entry past a replica's `served` mark counted as never acknowledged if the group had gone on without it. That holds for a leader, which marks before it acknowledges.
A follower hears of a commit later, and a group on old disks goes on without acknowledged entries too.

## Fix

A follower marks each entry as it takes it, while its side serves. Such an entry was on two nodes, so it is restored. That is one more write to the page cache for each entry.

I first restored every entry of a term that the replica had not led. `anEntryThatOnlyAStoppedGroupHasCommittedIsNoRival` failed: followers on old disks copy a dead leader's entry before their side stops.

Two ways to recognize a fork were dropped on paper. Control's eras miss one in which only the logs went back. Process ids miss one beside a replica that kept running.

A follower's entry that was never committed is now restored, even if its content got 409. That takes a follower which stays away, and a leader that loses the entry and is elected over. Its disk looks the same in both cases.

## Test

`RivalsInOldLogsTest.aFollowersLastEntryCountsThoughItsGroupWentOnFromOldDisks` and `faults/refill/refill_drops_an_acknowledged_rival_past_the_followers_mark.py` fail without the fix.
