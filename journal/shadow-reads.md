# Proving a cutover

Current. It replaces the waves of [cutover-guard](cutover-guard.md). The trial has since [become shorter](split-builds.md#the-trial-and-the-digests).

On separate machines, 0.3.0 failed 21,409 reads at its cutovers, at half the data. The same processes failed none in a second move, so the cause
was code that had never been compiled. Waves could not help: a cutover of one content shard touches every page. In another run, shards cut over
without four slow nodes onto nodes that were still digesting, and 35,902 reads failed.

## Options

| option | verdict |
| --- | --- |
| Waves, and a retreat | Real reads are the test, so users pay for a failed one. The retreat stays, for what a trial misses |
| A rehearsal: each row node reads a few thousand pages of its own copies | Built in 3a1e898. It costs the gateways nothing, but says nothing of the load, the network threads or a slow node |
| One shadow call for each real call | A prototype with a tenth of the pages failed no read. At the full share it would double the gateways' packets, at 50 µs and more each |
| A small share, repeated on the row node | Not built. Repeated keys are all warm, which hides cold reads |
| One-way shadows that the row node times | Not built. The node cannot see how long a call waited for its network thread |
| Batches of up to 16 real queries or 10 ms, timed by the gateway | Chosen. The answer is empty, so none can reach a client. It leaves out the sockets' work for the answers, about two fifths of a row node's cost |

With `bench --scale small --page-factor 40 --keep-list`, in new processes on one machine of 32 cores:

| | no warming | rehearsal | shadow reads |
| --- | --- | --- | --- |
| the slowest page around a cutover, over the usual | 35 ms | 24 ms | 11 ms |
| page p99.9 in the 5 s after the move | 18 ms | 18 ms | 12 ms |
| page p99.9 in the move | 82 ms | 40 ms | 98 ms |
| the four gateways' cores in the move | 1.75 | 1.97 | 2.39 |

That is one round, with a trial of 2.5 s. In two more, other work on the machine raised the baseline's p99.9 from 8 ms to between 37 and 3,244, so they
show nothing. No call failed in any of the nine runs. The evidence for shadows over the rehearsal is thin in latency; they were kept because only they can refuse a cutover.

## What the first run on separate machines changed

| first version | what happened | now |
| --- | --- | --- |
| an eighth of the reads as soon as a copy is live | the cache was not filled yet, so they were cold reads beside the digests | none until the node has no replay, cache fill or digest left |
| a trial of 2.5 s | it leaves the compiler little time once the early eighth is gone | 2 s at each of three shares and 1.75 s at the full one. Under 1,000 store calls a second it is still 2.5 s |
| each shard cuts over when it is ready | pages that needed both stores were the slowest, and the remaining digests ran on nodes that served | shards wait for each other |
| p90 under 30 ms, or 4 times the list store's | on hosts that steal processor time, bare messages have a p99 of 35 to 100 ms | after 12 s the median must meet that, and the p90 240 ms |

These four were made together, and not measured one by one.

A shadow passes the same fence as a real read, with other data in it. A branch that only shadows took would have the reads compiled again at the cutover.

A retreat now sends all shards back at once. They moved together, so there is no later half.
