# A live page that cannot look healthy in an outage

With every read failing, the page looked calm: latencies count only successes, and no shard changed its state. Its
plots began when it was opened. Finish named the shards that had moved at the click, and then sent "all".

## Where the history lives

| option | for | against |
| --- | --- | --- |
| the browser's storage | no change to the server | it has only what that browser saw |
| control's leader | one copy | lost at each election, which is when it matters, or else a Raft record every second |
| every gateway | each gets the status five times a second anyway | lost when that gateway restarts |

I chose the gateways, by reasoning. Each keeps 600 samples in five step sizes, from a second to an hour. A step keeps its
worst latency, so a long view hides no spike. Gateways add their counts of failed requests to the report that they already
send to control, so any gateway shows the failures of all.

## Commands

The page works out from each shard's `goal` which shards a button would change, shows them, and sends that list. Start no
longer touches a held shard. The buttons stand above the banners, because in my first layout a new banner moved them.

## A real mismatch in a test

The product has no switch for faults, and checksums catch damaged files. The test runs a list node behind a small proxy that
changes one text on its way from the log. Verification then fails, and control stops the cutovers, on real processes.

## What looking at it changed

- Under load, the worst second was always in the warm-up before the move. The view of a move now marks the move's own.
- An ack p99 read exactly 1020 ms in both data centers. That is the top of the gateways' histogram, and it now reads "over 900 ms".
