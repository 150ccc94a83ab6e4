# A refresh that loses nothing

Current. [Refresh-clocks](refresh-clocks.md) says which clock counts.

In 0.2.0 a `top` was the place of a page's first entry, and a refresh showed what lay above it. But posts do not arrive in the order of
their times. A reader sees their own post at once, and a friend's earlier one a moment later, below it: 28 of 30 such posts never came.
Steady posting in both data centers lost 1 to 2%, and one post dated hours ahead hid all others.

## What a top holds

| option | for | against |
| --- | --- | --- |
| the cut's positions | exact, of one size | entries do not record their offsets, and stores keep only seconds of old cuts. Adding offsets would grow 2 billion entries |
| only a time two minutes back | tiny | every refresh repeats entries |
| a digest for each few seconds | small | one delete or late post repeats its whole bucket |
| a floor, and the exact keys above it | exact | about 20 bytes an entry with random ids |
| a floor, and each entry's time and a 32-bit hash | 6 bytes an entry | a late post is lost if another of its very millisecond has its hash, one in 4 billion for each such pair |

I chose the last, by reasoning. The standard workload gives a home feed 0.1 posts a second, so about 15 marks and 200 characters.
The bound is 1,000 marks, because a refresh's URL holds two tokens and must stay under 20 KB. Past it, the floor stays and the oldest marks go: a repeat can be
dropped by the app, and a loss cannot be seen. The stores know nothing of this. The gateway asks for one more entry for each mark, and filters.

## What the first design missed

- **Marking only the entries shown** makes a refresh repeat whatever the app reached by scrolling. So a first page marks all recent entries, and reads its row a
  second time if they go on below it. With 50 entries a page, that takes a post every 3 seconds.
- **The app keeps the first page's top,** so that must cover the later pages. A post that arrives in between would come on a later page and again in the next refresh.
  The cursor therefore lists what is still to come.
- **The other data center may lack an entry that the top has marked.** The cursor carries the session, so that page waits.
- **A fast clock raises the floor** above posts still to come. Tying the floor to the newest entry's time fails for posts dated ahead, and makes a dense import of
  years ago look busy for ever. So control's leader tells its time, and the gateway takes the earlier of the two. A floor never falls, or a slow clock would uncover dropped marks.

One case remains. If the reader unfollows an author between two pages, that author's post is marked and not shown, and a new follow does not bring it. The top was given out before.

## Partitions

0.3.0 lost posts in two ways. Its floor rose with the clock while the other side's posts could not come: a refresh every 5 s through 180 s of partition lost 7 of 36.
And only a cursor among recent entries carried the session, so the other side ended a refresh of older posts early: 15 of 20 were lost.

Every cursor of a refresh now carries the session. If a refill has lost what it names, the page gets 409, since the `top` already covers those entries.

| option for the floor | against |
| --- | --- |
| 503 for refreshes while a side is behind | both sides must serve through a partition |
| hold it at the time when the side was last complete | it jumps at the heal, and passes a post that an app server could not send until then |
| **count only seconds in which the side was complete** (`RefreshClock`) | marks pile up in a long partition |

A standard feed fills 1,000 marks in under three hours. Repeating everything below them at each refresh is allowed, but a day's partition would make each refresh read a day.
So such a `top` goes back to the clock and notes a debt, and gets 410 when the missing posts are there to reload. An immediate 410 would loop, since the reloaded page has the same gap.

A gateway that starts during a spell behind learns its beginning from control. One that starts in the 150 seconds after it does not know of it. The other side's posts have all arrived by then,
so this matters only for a post from before the spell that an app sends after it.

## How it is checked

The random traffic keeps four screens refreshing, and `RefreshCheck` follows each chain. With the 150 seconds set to 0, 6 of 12 seeds failed. Those seeds
noticed neither a cursor without its list nor one without its session, so `RefreshTest` scripts both. Random seeds excuse a fast gateway clock, since control's may have jumped too.
