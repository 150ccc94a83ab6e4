# A live page that cannot look healthy in an outage

Current.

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

## A second trial in a browser (0.12.0)

A trial of 0.9.3 had left these faults.

| fault | fix |
| --- | --- |
| The second click of a double click on Go ahead picked the shard under the dialog | A second click that lands on another element than the first is dropped |
| The header named the east's row stores for both sides | It names each side's, where they differ |
| A plot said that its gateway knew nothing before a time, because the other side's move had begun earlier | It says so only if the history begins in mid-move |
| After a canary, only a tooltip said how to pick all shards again | There is a button, and a command that did nothing names it |
| A healthy cutover warned for a moment that it needs two live copies | The warning takes 3 s of that |
| An abandoned side showed its nodes as ready, and each command failed for it | Its panel is empty, and commands pass it over |
| With the page's own gateway dead, the banners blamed the link | They name that gateway |
| In a partition, the near side said "All is well" | The status has `behind_seconds`, and the page warns |

One is left: the audit trail has no line for `abandon` or `reshard`. Neither goes through a gateway or has a token, so that needs a new record in control.
