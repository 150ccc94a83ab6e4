# Taking the load generator out of the tail

Current.

## The problem

A request's latency counts from when it was due, so a load machine's stalls count as the cluster's. In a full-scale run of 0.10.0, the worst windows of the move and of the row store, with 46 and 94 ms, both belonged to starved load machines. One lost 2.3 of its four cores.
On an earlier cluster, machines that lost under a quarter of a core saw a p99 of 18.5 ms, and those that lost over one and a half saw 42.8, from the same gateways. A host is busy for 10 to 60 s at a time, so vetting machines beforehand cannot help.

An app's balancer would drain such a server. The workload allows the same, if it goes only by the machine's own lateness, and every request is still sent and counted from when it was due.

## Passing a share on

The schedule is now cut into **stints** of a quarter of a second for each lane. A stint's events and the moments of its reads follow from the seed, so any machine can send them.

| option | verdict |
| --- | --- |
| The leader announces a new division of the whole load, from some moment on | Not built. A machine that hears it late either leaves a gap or must wait for it, and the run must stay true while the link to the leader is cut |
| A starved machine hands its stint over, and trusts the message | Not built, for the same reason: a partition would hold those requests for a minute |
| Two machines race for each request | Not built. It needs a message for each request, and would choose by the cluster's latency |
| **The helper takes the stint first, and only then is its owner told to leave it out** | Chosen. Nobody waits, and a late message can only have a stint sent twice |

Each lane looks at the clock at least every 5 ms, and adds up the time by which it was over 3 ms late. So a machine that sends nothing still knows whether it is starved. It forgets half of that in two seconds, since it is less late without its load.
The leader plans three stints ahead, so a machine is relieved about a second after it begins to starve. That second stays in the figures.
Nothing is passed on in the warm-up. A machine with cold code runs late, and would otherwise pass its share on and stay cold.

`bench --starve load` ran once with each generator, against the same nodes, at 400 pages a second. Its 36 processes overloaded the eight cores that they had, so the pages' times say nothing. Neither run had a wrong answer or a failed call.

| generator | the starved machines passed on | the worst machine's lag at p99 | pages and events a second |
| --- | --- | --- | --- |
| 0.10.0 | nothing | 43 ms | 402, 150 |
| now | all of their share, and the others none | 9 ms | 400, 150 |

## A lighter generator

These are from a trial on 6846099f, at 1,600 pages a second, three times each.

| change | CPU for a page, µs | wake-ups | verdict |
| --- | --- | --- | --- |
| none | 249, 265, 225 | 2.9 | |
| parsing on another thread | 313, 283, 313 | 4.7 | Worse |
| a scanner for pages of the usual form | 169, 177, 184 | 3.2 | Kept |
| native epoll's timer, in place of a thread that wakes each loop | 237, 185, 182 | 1.4 | Kept |
| both | 150, 131, 140 | 1.5 | The schedule's lag fell from 1.9 to 0.7 ms at p99 |

As released, at 2,500 pages a second and beside 0.10.0's generator on the same cores, a page took 137 to 180 µs against 219 to 272, and 1.2 wake-ups against 2.8.

I would rather have kept one parser, as [load-generator](load-generator.md) chose, so I first tried to tune Jackson. These are µs of CPU for a page of 25 KB, in five alternating rounds on a busy machine.

| parser | |
| --- | --- |
| Jackson's tokens, as before | 52 to 68 |
| with its matcher for field names, and ids read without a copy | 38 to 54 |
| the scanner | 15 to 19 |

The library did not come close. The checks are as strict, because the scanner looks at every byte and gives up at anything unusual, and Jackson then reads the page. One page in sixteen goes to Jackson anyway, for its strings.
`PageScanTest` damages 100,000 pages, and demands that each is either given up or read exactly as Jackson reads it.

## A figure that misled

`per_gateway` gave a read p99 of about 64 ms for nearly every gateway at full scale. Those were the other data center's probes, which cross the link. They are now left out.
