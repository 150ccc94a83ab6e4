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

## When the app tells no time

Release 0.12.0 left that open. Since 0.13.0, two of the options that were rejected above stand in for the header, and each covers the other's weakness.

**The writers' clock.** Each gateway keeps the time of the last live event of up to 64 actors, for a minute. The latest time on which eight agree within 10 s counts as the app's clock.
One post that is dated ahead cannot raise it, and an import beside live traffic cannot lower it. Bulk writes are left out, so an ordinary import does not look like a slow clock.
An import in small requests with nearly equal times does. A feed with 1,000 later posts then gets a 410 every 150 s, which costs time and no post.

**The feed's newest post.** With fewer writers, the 150 s also reach back from the newest post that is not ahead of the cluster's clock. If a `top` cannot mark all of those, it goes by the clock, with no 410, since nothing says that the clock is wrong.
So only gateways with few writers pay for this, and only for apps without the header. Their tops have marks for the 150 s before the newest post. A page reads its row a second time if those posts go on below it.

Neither counts if it is over a week behind the cluster. My first version had no such bound, and so gave marks to the top of every feed of imported history. A test that compares a whole page saw that.

| all clocks are 10 minutes fast, and there is no header | 0.12.0 | 0.13.0 |
| --- | --- | --- |
| live traffic | skips | right |
| no other writer | skips | right |
| 40 writers, and the feed's newest post is dated 5 minutes ahead | skips | right |
| no other writer, and such a post | skips | **skips** |

The first column comes from the test of that release for the first row, and from reading for the others.

**The last row stays open,** and so do clocks that are all over a week fast. To the gateway that row looks like right clocks and a feed whose newest post is five minutes old. So does a feed with over 1,000 posts in the 150 s before its newest, at a gateway with few writers.
Marking each feed's newest 1,000 posts would end both, at 8 KB and a long read for every page. Storing the order of arrival would too. `RefreshTest.belowSuchAPostARefreshSkipsNothingWithoutOtherWriters` is expected to fail.
