# A stalled link is gone around, through another gateway

Current.

## How we knew

[Run 4](runs/full-scale-runs.md) had a page p99 of 13 ms in most seconds, and 100 to 1,500 ms in about one second
in four, before the move as much as during it. It was not the collector or a descheduled machine: no pause
passed 20 ms, and a real-time thread on each machine was never that late.

Probes between pairs of machines found it. One link at a time stops for about 0.25, 0.5, 1 or 1.5 s, while the
other links of both its ends flow. The steps look like retransmission timers below our own TCP. A link stalled
about once in 10 minutes, and some machines had ten times their share.

A data center has 63 links from gateways to list nodes. A page needs nearly every list node, so a stall of 1 s
holds up a seventh of that second's pages. That is 1.4% of a 10 s window, and so its p99. Each write request
needs ten of the twelve log leaders, with the same effect on acks. Row nodes, control and own writes were safe
already, since they have replicas to hedge to.

## Options

| option | verdict |
| --- | --- |
| a second TCP connection | not built: the stall is between two machines, and UDP probes saw it too |
| a second list copy | the list store is meant to have one, and the memory is not there |
| repeat a late read through another gateway | chosen. It is one more entry in a route, so hedging, suspicion and probes apply unchanged |
| repeat a late append the same way | not built. The second copy would be answered "duplicate", so the leader would have to remember answers, also across its restarts |
| send only *new* appends that way | chosen. The two appends in flight wait, which is about 5 requests for each stall in place of 500 |

Silence does not tell a stalled link from a leader that holds writes back, and the other gateway may be frozen.
So after 20 ms a writer sends an empty append by the detour, and uses it only if that overtakes the silent one.

A burst of loss at one machine often stalled its links to three or four gateways at once, the detour's among them. So a detour that is silent
for 15 ms moves on to the next gateway, and a writer tries again each time that its silence has doubled.

## Measured

East, from the baseline to the last cutover. Run 5 also had the six machines with the most stalls replaced, so the
gain is shared between the two changes.

| | run 4 | run 5 |
| --- | --- | --- |
| seconds with a page p99 over 30 ms | 96 of 265 | 22 of 466 |

Detours were about 0.1% of a gateway's calls to list nodes. In the simulation, a link that stalls for 600 ms delays no page
by 30 ms, and at most four writes (`StalledLinkTest`).

## What it cannot hide

The link between a client and its gateway, and a stall of all of one machine's links.

## Wrong guesses

- That the stalls were the log's disks, since acks and pages rose together. A probe that synced ten times a second on
  every log machine never waited 40 ms in run 6's first round, or 150 ms during its load.
- My first probe of all pairs blamed every machine. I had just killed the nodes, and a machine that hands 13 GB back
  to its host stalls its network for 100 to 200 ms at a time, for half a minute.
