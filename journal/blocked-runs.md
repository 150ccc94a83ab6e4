# Passing long runs of blocked users

Current.

## The problem

A list lies in one shard, and its viewer's blocks in another. So the gateway fetches a stretch, asks which of its users are blocked, and reads on. That took about 5 µs for each entry, of which over half was round trips.
A try ends after 2 s, and the next one is at another cut. So [a long enough run always failed](bugs/reads-behind-blocked-users-always-get-503.md). Pages must stay full, and be answers of one cut.

## Options

I chose by reasoning and arithmetic, and built only the last.

| option | against |
| --- | --- |
| A short page with a cursor | It breaks the promise of full pages |
| Longer stretches, and the two calls side by side | It gains a factor of about four. A million users still fail, and so do many readers |
| Send the blocked users to the list's shard | The list store cannot scan a viewer's pairs, so nobody knows who has blocked the viewer |
| The list's shard gives only a page's worth of each author | It ends the case of one spammer, but likers, followers and mutes have one entry for each user |
| The gateway remembers the blocked users | It takes 16 bytes for each, and every try still fetches the whole list |
| Remember the place while the row's stamp is unchanged | A spammer who goes on posting changes the stamp, and stamps differ between copies |
| **Remember each run by its first entry, its length and a hash** | The store still passes the entries to check the hash |

## Why a run holds at another cut

- **Its users are still blocked.** A run has the cuts between which that is known. Each answer of the viewer's shard says from which cut on no block of the viewer has ended, on either side. A copy keeps that in memory, in 1,024 slots, and counts any cut whose changes it does not know as one that ended them all.
  An end counts even if a later block in the same step undoes it, since another copy may answer at a cut between the two. New blocks do no harm. A read with the viewer's own mutes or blocks over its cut uses no runs, and nor does one of another era.
- **The list still has just those entries.** The store adds up their hashes as it reads, at the read's own cut. If a late post has landed inside, or one was deleted, it returns them as usual, and only that run is looked up again. The hash has a secret salt, so nobody can hide a stranger's entry by choosing ids.

Nothing is stored, and an older store just leaves nothing out. The check counts as passing void entries, so it runs in their queue and is remembered while the row is unchanged.

## What is weak

- The first read of a very long run may still get 503, and its retry goes on from there. Each loop of each gateway finds the runs for itself.
- Any end of one of the viewer's blocks discards all of that viewer's runs. A viewer behind a run that takes several tries, whose blocks end every few seconds, is not helped.
- A loop's runs cover 67 million entries at most.
