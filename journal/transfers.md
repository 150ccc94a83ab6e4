# Transfers are judged by their progress

Current.

## The problem

Steady small writes took 13 of a link's 20 Mbit/s. After a cut of 4 s the west fell ever further behind, on a sound link that ran full: it lacked 17 s of writes after 36 s.
One caller who saved 6,000 posts of 1 KB started the same collapse with no fault. A model found it on real processes, with `tc` on the link.

A pull had a fixed timeout of 1.2 s. A late answer was thrown away but still crossed the link, while the mirror asked the next replica for the same events. The size of a pull doubled after every answer,
so it soon timed out again, and about half of the link was wasted. No test could see it: neither the local link nor the simulation had a bandwidth.

Every other large answer had a fixed timeout too: a refill's 10 s, a replica's copy and a replay's chunk 5 s, a repair's 2 s, an export's 10 s, and a store's live fetch 0.4 s.

## Options

| option | verdict |
| --- | --- |
| size each pull by what the last one carried | tried as a patch, and it passed both cases at 20 Mbit/s. But it is a rule in one caller, the link idles for a round trip between pulls, and one event of 32 KB for each of many partitions can still outlast the timeout |
| longer timeouts | not built: a dead link would be noticed later, and some narrower link would still collapse |
| judge every call by progress | not built: a page's calls must leave a slow node at once |
| **a second kind of call, judged by progress, on a connection of its own** | chosen. It is written once for real sockets and the simulation, and a caller changes one word |
| a stream that the source pushes | not built: it needs new frames, and a second way for older releases. Two pulls under way fill the link as well |

### When a transfer has timed out

Bytes of its own answer are not enough to go by, since a replay has up to twelve chunks of each partition behind one another. Any bytes at all are too much: on a busy connection, a call that is never answered would wait for ever.

Answers cross in the order in which they were sent. So an overdue transfer waits while answers arrive to calls that were made before it became overdue. An answer to a later call proves that the callee was late itself.
Silence for the old timeout ends it as before, so a dead link is noticed as quickly.

### The mirror's window

A second pull cannot name its position before the first is answered. Asking by counts of events leaves gaps whenever an answer is cut short by its size. So the source remembers where each caller's last pull ends, and the caller checks where an answer starts.

TCP alone shares a link well if its queue is short. With a queue of seconds, full windows make every small call late. So the window aims at a queue of 200 ms.

A window that goes by delay alone has a collapse of its own: a slow source or a longer route adds delay that no smaller window removes, and the window falls to nothing on a wide link. These remedies were weighed on paper only:

| remedy | flaw |
| --- | --- |
| forget the quickest pull after some seconds | under its own queue the baseline creeps up without end |
| raise the baseline once the window is at its floor | partitions outbid one another, and a band of delays remains in which the window is tiny |
| **also measure how fast an answer's own bytes arrive** | chosen. That speed does not depend on a constant delay, and the partitions always keep half of it |

### What progress alone would have made worse

- **A slow way to one replica** no longer times out, so the mirror would have stayed on it. It now tries the next replica after trailing for 1.2 s, and ever more rarely if that does not help.
- **A store's live fetch** must leave such a replica within 0.4 s. It keeps its fixed timeout, and becomes a transfer only after one timeout. That one answer is still fetched twice.
- **A link that is too narrow for its writes** used to look like a partition, so the far side served with `Feedshift-Behind`. The first version counted every byte as a success, and by the gateways' rules that side would have answered 503 until the backlog had crossed.
  Now a success is to reach the end that the source had at the last success.

### A second collapse

The first version gave a pull up after 1.2 s without a byte. A second model then cut a link under 16 partitions, saved 2 MB in texts of 32 KB, and healed it at 1 Mbit/s. Nothing had arrived after 45 s.
An answer holds at least one event, so the window could not shrink. Each busy connection got a packet less often than every 1.2 s, and each answer that was given up still crossed, on one more busy connection.

Silence cannot tell a crowded link from a dead source, but a comparison can. After 1 s the mirror now asks the other replicas whether there is news, and gives its pull up only if one answers while the source is still silent.
On a crowded link their answers are as late as the source's. In the simulation, with 8 partitions at 0.3 Mbit/s, the sources had sent 5.3 MB of a backlog of 0.77 MB in 30 s, and now send no event twice.
Doubling the patience after each timeout was not built: it would also have grown during a partition, and delayed the catch-up.

With that change, the test of one replica with a narrow way failed: the west was behind for a while. The window had stayed large from an earlier catch-up, since small answers that are on time never shrank it.
An answer that takes over 50 ms to arrive now limits the window to what that speed can carry.

### Asking for news

A quiet mirror asked both other replicas for one event, so after a pause a text of 32 KB crossed three times. It now asks only whether there is news.

## Results

In the simulation, old is 0.6.1's callers over the new transport, which they do not use. Each case is one seed.

| case | old | new |
| --- | --- | --- |
| a cut of 4 s with writes at half of the link: 2, 8 and 10 Mbit/s, 1 to 8 partitions, texts of 1 and 32 KB, 60 and 120 ms, a queue of 0.1 or 5 s | none of the four was fresh after 10 s | all were, and under 10% more bytes crossed than the events have |
| the same with 16 partitions, at 10 and 20 Mbit/s. These take too long to keep as tests | not run | fresh after 10 s |
| a burst of 6 MB beside 12 of 20 Mbit/s | reads were behind or failed | none was |
| a refill over 0.6 Mbit/s; an emptied log node, and a list node's replay, behind 4 Mbit/s | none ended in time | all did. The replay fetched 10.1 MB for 9.6 |
| a list node behind 10 Mbit/s, paused for 2 s under 6 Mbit/s of writes | reads still failed 8 s later | none did |
| a backlog of 600,000 events of one partition over 1 Gbit/s, at 60 ms | 0.54 s | 0.39 s, or 1.5 million a second |
| the same at 120 ms | 0.90 s | 0.69 s, or 870,000 a second |

Tasks take no time there, so the last two rows show only that round trips do not limit a catch-up. The gains of the window and of the second connection were not measured apart.

On real processes, on four cores of a busy machine, each once. These ran before the last two fixes above.

| script | old | new |
| --- | --- | --- |
| `short_cut_of_a_narrow_link_never_heals.py` | all 123 reads from 10 s after the heal were behind | none of 119 was |
| `burst_collapses_a_narrow_link.py` | not run | none of 168 reads was behind or failed |
| an import of 56 MB over 20 Mbit/s, limited by `tc` | passed in the first study | 35 s, and no other call failed |
| the first study's cut and burst, with `tc` at 20 Mbit/s | failed in that study | passed, but this proves little: slow syncs held its four writers to 3.5 of the 13 Mbit/s |

With both fixes, the second collapse's case of 16 partitions at 1 Mbit/s arrived after 38 s. Its bytes alone need 16 s, and the cluster's small calls take much of that link.

## Wrong guesses

- A refill over 0.32 Mbit/s seemed stuck. It was running: the cluster's small calls took 45% of that link. With two partitions they are about 0.15 Mbit/s each way, and a third of it is the log replicas' watch on their routes.
- Raft was expected to lose its leader once an entry takes longer than an election's timeout to cross. With every log node sending at 10 Mbit/s, writes of 1 MB took 1.7 to 2.4 s, and the leaders stayed.

## What is left

- With every log node at 3 Mbit/s, those writes were not acknowledged within the client's 8 s. Large requests are not transfers.
- A way that turns slow while a large window is on it keeps the mirror until that window has arrived, 12 MiB at most. The side counts as parted meanwhile.
- A replica's copy and a replay have no window of their own, and stay with a source that is slow but steady.
- The random seeds do not draw a bandwidth.
