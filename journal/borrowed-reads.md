# A new gateway rehearses a busy one's reads

Current, but after an outage of a whole data center a gateway [rehearses for 2 s at most](power-cut.md).

## The problem

A gateway [called itself 1,000 times](bugs/first-reads-of-a-cluster-are-slow.md) before it was ready. Those calls name made-up users, whose feeds are empty. So the code that gathers, fills and writes a page first ran on a client's time.
After a restart under load, its first pages had a p99 of 0.1 to 0.5 s.

## Options

| option | verdict |
| --- | --- |
| more made-up calls | they still find empty feeds |
| read the feeds of authors in the hot set | needs a filled set, and some gateways have none |
| clients ramp a returning gateway up | every client and balancer would need it, and the first callers still pay |
| **repeat a sample of another gateway's reads** | Chosen. It has the real mix of calls, whatever the app |

Each gateway keeps one read in 64, up to 256 of the last 15 s. A new one makes as many calls as that sample stands for, and goes on while its hot set fills, for 30 s at most.
That ends as soon as no other gateway is ready and answering its reads, since a cold gateway is then better than none. An idle cluster starts as before.

## What it gained

A local cluster served about 280 pages a second in each data center on three cores. One gateway had a fourth core and a heap of 768 MiB, and was killed and started with each release in turn. The machine's load average was 60 to 100.
The times are the gateway's own, and a p99 is the upper bound of its bucket. The new build had other changes of this release too.

| three restarts each | 0.7.0 | borrowed reads |
| --- | --- | --- |
| ready after, s | 15, 16, 13 | 22, 22, 22 |
| the first 3 s: mean page, ms | 137, 59, 38 | 9, 13, 13 |
| the first 3 s: p99, ms | 500, 250, 100 | 50, 50, 30 |
| the next 7 s: mean page, ms | 11, 21, 30 | 7, 12, 7 |
| the next 7 s: p99, ms | 50, 250, 250 | 30, 50, 20 |

An earlier set of six restarts ran beside a build on the same cores. Four of them got no pages at all, so I discarded the set.

## What is left

**This is not yet full speed.** The compiler still took half of the core in those 10 s, with either release. A restart at full rates has not been run, so its 30 ms are not shown.
Appends and HTTPS are not rehearsed. A whole new cluster has nobody to borrow from, so its first reads are as slow as before.
