# Reading list copies ahead of their cut

Current.

## The problem

A cutover's verification must name its cut after the row copies' catch-up, or it [misses damage](bugs/copy-goes-wrong-before-its-cutover.md). So list nodes had nothing to do for the move until its last seconds, and then had to read everything while they served.

| run | list digests | row digests |
| --- | --- | --- |
| 0.10.0 at full scale | 33 CPU-s a node on two threads, so 13 to 18 s | 34 CPU-s a node on four, so 10 to 17 s |
| 0.9.3 on busy hosts, with a quarter of the data | 3 s, but 25 and 34 s on a starved node | |

## The design

A digest is a sum over cells and entries. A feed's runs add and remove each entry exactly once, so the sum is linear in runs too, except where a marker voids entries.
The list store's blocks never change. So once the builds have begun, each list copy pins a version and reads all of it. At the cut it reads only the keys that have changed: it takes out what the pinned version had there, and adds what the cut has.

| what changed | what is read, in both versions |
| --- | --- |
| a cell, such as a counter | that cell |
| a row of followers | the columns of its new links, or the whole row if those are over a sixteenth of it |
| a feed | the links that the versions do not share, and the markers of those that they do |
| a feed whose new links have a marker | the whole row |
| a shared row | Its followers' rows do not change with it. So their weights are kept by author, and multiplied by the row at the cut |

The result is the very digest that a scan would give, so control and the row nodes know nothing of it, and older releases can take part. Row copies still read all their stored bytes after their catch-up.
`DerivationTest` holds the two equal on random histories, and fails if either rule about markers is taken out.

Damage to a list copy's memory between the two reads goes unseen, as does any after a verification. The daily one reads everything.

A pinned copy keeps its garbage, and is not compacted. So the head start is given up when its garbage passes a quarter of the copy, when the node's memory is short, or after 3 minutes. The copy is then read whole, as before.

## Measured

These are CPU milliseconds for 32 copies of 22 MiB, in a local move at 0.005 of the full size under its live traffic. The cut came 15 to 19 s after the first read. Each variant ran once, and timed a whole scan of the same version beside it.

| at the cut | home feeds | follows | counters | posts | all tables |
| --- | --- | --- | --- | --- | --- |
| a whole scan, in the two runs | 588, 540 | 513, 475 | 129, 117 | 159, 145 | 1,441, 1,329 |
| changed keys are found by walking the index | 262 | 225 | 145 | 59 | 719 |
| **appends note each key at its first change** | 166 | 16 | 31 | 3 | **226** |

So a sixth of the work is left for the cut, and a list node does a sixth more in all. A longer build leaves more. The gain in a whole move on separate machines has not been measured.

**A wrong guess:** I took a walk of the index for cheap, since it compares only addresses. But each key's version is in its block, which is a cache miss, and that miss is most of what a scan of small cells costs. Commit 3394f764 has that variant.

## Options that were not built

| option | why not |
| --- | --- |
| Keep the sum current in every live step | It needs no pin. But each changed cell must be read before its write, for as long as the move lasts, and the sum would then speak for the steps and not for the stored bytes |
| Remember each unchanged row's hash | Fan-out changes most feeds within a minute |
| Name the cut before the catch-up | That is [early-digests](early-digests.md), which held moves still use |
| More threads for list digests | They halve the time at best, on nodes that serve, and do nothing for a starved one |
| The same head start for row copies | Their catch-up may merge the files that were read, and a changed row's old value is on the disk |

## Beside it

On a row machine at full scale, seven feed shards were digested after 8 s, and the one content shard after 12, alone on its core at the end. It now runs on a thread with three times the share, as its build does.
The node's limit is 8.5 s, for 34 CPU-s on four cores. This has not been measured either.
