# Refreshes and wrong clocks

Current.

A `top` marks the entries of the last 150 seconds, and takes all older ones for seen. A fast clock therefore makes a refresh skip a late post. Release 0.9.3 went by the [second earliest](bugs/fast-clocks-make-a-refresh-skip-posts.md) of control's clocks, and skipped posts when all but one were fast.

## One right clock is enough

Nobody can tell one right clock among fast ones from one slow clock among right ones.

| option | against |
| --- | --- |
| the second earliest | skips posts in the first case |
| the earliest | in the second case, a busy feed has more recent entries than a `top` can mark, and repeats them |
| **the middle one, with the span back to the earliest counted as time behind** | a slow clock lengthens every `top`, and gives a feed with 1,000 posts in that span a 410 every 150 s |

`Paging` already handled time behind: it keeps all marks if they fit, and otherwise asks for a reload. So doubt costs time, and never a post. Clocks within 10 s agree.

The first version let a control machine that boots with its clock at 1970 make every first page mark 1,000 entries, on both sides. A review by a model saw that. A clock before 2025 is now ignored, which loses nothing, since this program is younger than that.
I did not ignore a clock that is merely days behind, because it may be the right one.

The alert could have used the gateways' doubt. It compares each node's clock with that of Prometheus instead, which names the node, and also fires when all of the cluster's clocks are equally wrong.

## When every clock is equally fast

| option | result |
| --- | --- |
| store each entry's order of arrival, and let a `top` be a position | It would end the fault for everyone. It was not built: it adds bytes to each of billions of entries, changes both stores' formats and digests, and a position differs between the two sides for a twin |
| keep the floor 150 s below the feed's newest entry | Not built. One post dated ahead defeats it. A page would also have to mark, and often read twice, the entries before a quiet feed's last post, so every page would pay |
| judge the clocks by the times of recent writes | Not built. An import of old events looks just like fast clocks, and would give busy feeds a 410 |
| **let the app tell its time** | Built. In the simulation, all clocks were 1 minute, 10 minutes and 3 days fast, and no post was skipped or repeated |

The app's clock is the one that stamps the posts, so it is the very clock by which a post is two minutes late. It goes in the header `Feedshift-Time`, which both clients send with every read, and joins the others as one more clock. A wrong value harms only that app's own chain.
A query parameter would have been refused by gateways of 0.9.3 during an upgrade.

**This does not close the bug for everyone.** A program that speaks plain HTTP and sends no such header can still miss posts while all clocks are over 25 s fast, and so can an app whose own clock is as fast while others stamp its posts. I have no proof that no system can do better, since the first option would.
It stays a known issue, and `RefreshTest.soMayEveryClockIfTheAppTellsNone` is expected to fail.
