# Guarding the cutover

Current for the retreat. Its waves are replaced by [shadow-reads](shadow-reads.md).

In the [third full-scale run](runs/full-scale-runs.md) the east gave all 45 shards to a row store that could not carry
them, and pages took over 4 s until the run ended. The guard had five holes:

- Waves came every 0.3 s, sooner than a slow call could end and be reported.
- Only calls that succeeded were timed, so the worse the store, the less evidence there was.
- Only the feed call was timed, and most of a page's work is in its gathers.
- A row copy that trailed, or any verification, excused the row store. Both are true of an overloaded one.
- A stop left the moved shards where they were. `bench` also asks for `finish` at once, which would have freed the way back.

| option | verdict |
| --- | --- |
| Hold on page p99, as before | Dropped. On shared hosts p99 wanders between 25 and 100 ms on either store, so the hold had to give up after 15 s, and then proved nothing |
| Mirror real reads to the row store before a cutover | Not built. It doubles the gateways' store calls at peak, and an overloaded row node would harm its already moved shards just the same |
| A fixed, long gap between waves | An overload took up to 5 s to show. Seven such gaps would add 35 s to every healthy move |
| A short trial for each wave, and a retreat | Chosen. A change of epoch is cheap while the list copy is live, so a wrong step costs seconds |

A wave needs 0.75 s of good calls, which makes it about a second long. Shards that pass verification one by one
go through without waiting, as long as they stay within twice the proven number. With the controller stepped by
hand (`RetreatTest`), 8 shards move in under 3.5 s under noisy traffic and under 1.2 s without traffic, and an
overload loses its first shards within 3.5 s and all within 6 s.

A retreat has its own phase. Reusing the rollback would have led through a new verification, which is the last
thing that an overloaded row store needs.

An outage of all a shard's row copies sends nothing back. It says nothing about capacity, and three restarts
would have stopped a healthy move. The count of tries and the stop are [recorded](leader-memory.md).

Random faults seldom cause a retreat, so I forced one every 0.75 s in a leader's first 9 s, and ran 800 seeds. In
10,746 retreats no answer was wrong. In 26 seeds the script's last `finish` met a shard that had just been sent back,
which it leaves alone like any shard on the list store, so the script waited in vain. I traced two of those.

On real processes (`bench --scale small --rate-factor 5 --page-factor 5`, one run), I let the east's row nodes run for
only 20 ms in every 0.9 s, for 14 s, once 8 of 16 shards had moved. Four shards went back after 5.7 s and the rest
after 9.6 s; that is slower than above, because time in which all row nodes are silent does not count. 943 reads failed
meanwhile, and none was wrong. The gentle waves then ended the move by themselves at 41 s. On two cores, an undisturbed
move of that size took 11 s and sent nothing back.
