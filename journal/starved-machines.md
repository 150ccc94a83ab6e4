# Starved machines

Partly outdated. Since 0.11.0, [weights](weights.md) replace standing aside, and ties are made [only while replicas stall](fewer-messages.md).

**The problem.** On 80 small virtual machines, 0.6.1's page p99 on the row store was 35 ms in one data center and 82 in the other, where two gateways lost 1.1 and 1.7 of their four cores to their hosts.
Over 38 slots of bare messages, the p99 correlated at 0.93 with the most time that one gateway lost, and at 0.41 to 0.59 with the other roles'. Choosing the fewest open requests still gave such a gateway 40% of a sound one's traffic.
With a seventh of the pages, a gateway's p93 is the data center's p99, so the traffic has to leave wholly.

These trials on separate machines came first. They are medians of seconds, in ms.

| page p99 | east | west, with the starved gateways |
| --- | --- | --- |
| 0.6.1 | 35 | 82 |
| clients pass over gateways by their means, read rounds, and eight gateways for six | 32 | 55 |
| that, and two gateways take all writes | 29 | 37 |
| that without the write gateways, and three calls tied | 33 | 49 |
| a stand-in for the hot set; then with ties | 26; 25 | 29; 27, and the repeats' range fell from 25-41 to 26-28 |

**[A later trial](runs/what-a-page-waits-for.md) timed each part on separate machines.** Standing aside paid, and the tie of own writes did not, so it is gone. The figures below are from one machine, where starving means freezing a process for a part of every 50 ms.

## Who decides that a gateway is starved

| option | verdict |
| --- | --- |
| clients, by the mean of its reads | It did too little. A gateway that stalls one read in eight for 35 ms can have the same mean as the others |
| clients, by the p95 of its last 200 reads | Kept, in `Balancer`. It also sees a slow network. But it needs 50 reads for a verdict, so an app server with few reads learns slowly, and each trial costs real reads |
| copies of reads as probes, in the place of trials | Not built. An idle gateway answers a probe quickly, and is starved again under its load |
| the gateway, by stolen time in `/proc/stat` | Not built. It falls when the traffic leaves, and misses cgroup limits and neighbours |
| the gateway, by how late its loops run a timer | Kept, in `Lateness`. It works without traffic and for any cause. It costs each HTTP loop and the shared loop 100 timers a second |

Both are used. The gateway's word reaches every client with its next answer, and any load balancer through `/readyz/reads` and `/readyz/writes`.

**All gateways must never stand aside at once,** and a balancer cannot be trusted to fail open. So a gateway that is late asks its peers for their figures, and stands aside only if it is in the worst third.
A well gateway sends nothing. My first rule wanted two thirds of the peers to be half as late. With three of six starved, none had enough such peers, so all three stayed. Now all sort themselves by the same figures.
My second rule also wanted twice the peers' median for staying away. On four crowded cores, a gateway that was frozen for 70% of the time then served 27 and 31 pages in 10 s, of about 1,100. It now needs that margin only to leave.

`faults/proxies/starved_gateway_keeps_its_traffic.py` has real processes behind the shipped HAProxy file. The frozen gateway stood aside after 0.3 s, served no page in 10 s, and had reads again 1.0 s after its last freeze. None of 3,091 calls failed.
That run had the four cores to itself. The two before it shared them with the simulation's tests, and in the first, 68 calls failed. I had not kept their answers. I then made HAProxy's last resort bear a slow check, and none failed again.

A gateway that is filling its hot set counts as 25% late, so the same rule takes it out after a restart, and leaves all in after a restart of all.

**The generator uses the client's `Balancer`.** Until now the harness shared no code with any module. A second copy could have drifted from what apps get, and the choice of a gateway cannot hide a wrong answer. `ArchitectureTest` allows that one package.

## Gateways for writes

The cluster file lists them, and each gateway names its kind in a header. So neither the client, the generator nor HAProxy has a setting for it, and the list can change while they run.
It is a preference: any gateway answers any call, and clients spill over when too many of a kind are down. Imports and the benchmark's history use all gateways, since two would slow them.
Writes are not judged by their time, which depends on their size and on the throttle.

One of two write gateways may stand aside, and the other then takes all of its side's writes. That was not tried at the full rate.

`deploy`'s spare gateway has to come from another role. On the 40 machines of its test it took a list node's fourth core and a log node, so a fleet that was just large enough needs one more machine.

## Store copies

`StoreCopiesTest` makes a call each millisecond to three replicas, in virtual time, with a round trip of 3 ms. Each row shows one change by itself, and five of its seven cases fail on 0.6.1's routing.

| fault | 0.6.1: calls that lost time, and the slowest | now |
| --- | --- | --- |
| two copies trail for 200 ms of every 250; 5,000 calls | 136, and 10.8 ms | 95, and 6.9 ms |
| one copy is frozen for 20 ms of every 47; 10,000 untied calls | 362, and 7.4 ms. It got 1,002 calls | none. It got 93 probes |
| one replica after another stalls for 20 ms; 6,000 calls for own writes | 59, and 6.9 ms | none, for 39% more calls |

The first gain is small there, because that copy answers nothing while it trails, and so was soon taken for silent. A real node goes on answering for its other shards.

- **A copy that trails.** Control shows a cut once one copy has it, if the others are over 100 ms late. A read then waited at such a copy for a hedge, and hedges are rationed to one call in ten.
  The stores now have a second form of each read, which refuses at once. The gateway asks the next copy, and leaves the ordinary call at the first, whose answer says when it has caught up. Until then it is passed over.
  My first version did that without a bound, so when all three copies trailed, as in an overload, each of them did every read. Past 256 open calls, a read now just waits at a copy that is known to trail. A bound of 32 left reads at the wrong copy after a pause of 50 ms.
  I kept the old ids waiting, so that older gateways and direct callers see no change. An older store refuses the new ids in the same way as a copy that trails.
- **A starved copy.** The old rule went by the mean of the last ten answers, and one quick probe cleared it. `Punctuality` keeps the share of the last second in which answers were late, and at most one copy of a route is passed over for that.
  A copy that is in a stall right now is passed over too. Both concern a node, so only its shards' reads move.
- **Ties.** The calls for the row, the cut and own writes go to one more replica at once, unless over 32 such calls are open, their median is over 15 ms, the cluster has hubs, or the further replica has a flaw.
  The trial's ties could take two followers' answers for own writes, which a fresh write leaves in doubt. So that call now waits for the leader's answer as long as it would for a hedge.

## The whole, on four cores

`bench` ran on a deployed cluster of 16 processes, on four cores of a machine whose load was about 100. One of the east's gateways was frozen for 20 ms of every 50 after the move. The new build had three for reads and one for writes, and other speed work too.
The cores were full, so the figures show only that the parts work together. Each line is one run, and none had a wrong answer.

| pages a second | build | the east's page p50 and p99 while it was frozen, medians of seconds | failed calls in the whole run |
| --- | --- | --- | --- |
| 400 | 0.6.1 | 56, 167 ms | 171 |
| 400 | new | 45, 131 ms | 1,120 |
| 160 | 0.6.1 | 57, 160 ms | 0 |
| 160 | new, with the bound on going around | 30, 80 ms | 62 |

**The new build failed more calls, and I did not find out whether the routing is why.** Those that I looked at came in the move, in seconds in which everything took over a second. In the last run even the generator was 0.5 s late.
Ties add calls to cores that are full, and at such low rates few calls are open, so afterwards I added the limit on their median. I did not repeat the runs with it.

## Left out

| what | why |
| --- | --- |
| read rounds of 2 ms | On separate machines they took the p99 from 34.4 to 33.5 ms and from 42.9 to 42.8, which is noise. Their gain in packets was in the gathers, which the hot set removes, and their gain for acks came from sharing gateways with writes. `Departures` already holds calls for up to 2 ms on a loop that sends too many packets. I did not measure them again |
| the injected latency on the network thread's own timer | It saves two wake-ups and about 65 µs of CPU a call, but the selector rounds its waits up. At 1,500 calls a second on four busy cores, in four alternating pairs, the median rose from 2.28 to 2.55 ms and the p90 from 2.44 to 3.1. The p99 was 2.8 to 4.4 before, and 3.3 to 4.6 after |
| notes of writers, and reads on their own HTTP loops | Both made pages slower in the trials |
