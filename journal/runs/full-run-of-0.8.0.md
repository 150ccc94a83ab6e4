# A full run of 0.8.0, with a partition and a repair

## The questions

The trials of pages had a seventh of the history, and that of the move a fifth of the machines. What do both give at the full size?
Does a 60 s partition in mid-move, at 300,000 events a second, still fail reads, and how long does its catch-up take? How long does an emptied row node need for a sibling's files?
One machine cannot carry those rates or that data. All of them share one loaded history.

## The method and the figures

It was `bench --scale full --seed 802551` at ce35196, a little before release 0.8.0's last fix, through [`machines/run`](../../docs/benchmark.md#separate-machines): 2.2B entries, 300,000 events and 20,000 pages a second.
Nodes had `deploy`'s defaults but for `--write-gateways 3`, TLS between them and [tuned machines](../../docs/deploying.md#tuning-a-machine), and did not run as root. [full-0.8.0.json](full-0.8.0.json) is its last line, and [full-0.8.0.svg](full-0.8.0.svg) its plot.

The **344** cores were small shared virtual machines with 4 GiB a core, in two sites 60 ms apart, taken as they came. Each site had 11 log and 15 row nodes of 3 cores, 10 list nodes and 12 gateways of 4, and 3 control nodes of 2.
Another 24 machines sent the load, and one of those was replaced before the run because it was starved. A machine lost about 0.1 cores to its host on average, and some load machines lost two for seconds at a time. Bare messages were not timed.

| | baseline | move | `finish` | after | floor |
| --- | --- | --- | --- | --- | --- |
| page p99, worst 10 s | **51** | **47** | **32** | **51** | 30 |
| page p50, p99 and p99.9 | 7, 19, 49 | 7, 20, 42 | 9, 29, 81 | 9, 18, 39 | |
| pages that needed no gather | 99.4% | 99.4% | 99.4% | 99.4% | 95% |
| p50 and p99 of the other pages | 10, 23 | 10, 24 | 15, 39 | 14, 28 | |
| ack p99 | **144** | **75** | **58** | **60** | 25, and 1.25 times the baseline's |

The run's worst 10 s had a page p99 of **56**, and held the moment at which the row store's files were evicted from the page cache. In the worst windows of the baseline and the move, the slow pages spent nearly all of their time outside the gateways,
where the load machines' own waits count too. The baseline's acknowledgements were so slow that the ratio of 0.52 says nothing.

| | | floor |
| --- | --- | --- |
| wrong answers and failed calls | 0, in 20.6M checked answers | 0 |
| the move | **200 s** | 120 s |
| longest delay of a read by a cutover | 76 ms | 1 s |
| longest time until an event shows | 1.1 s | 3 s |
| loading the history | **687 s** | 480 s |

A second round on the same cluster had these faults, each once. All but the rollback came in mid-move, at the full rates.

| | cost | floor |
| --- | --- | --- |
| a rollback after `finish`, with no traffic | **221 s** | 150 s |
| a partition of 60 s | no failed call. The catch-up took **16.5 s**, so 768 probes counted as wrong for being late. Each of their answers had `Feedshift-Behind` | 10 s, and no failed call |
| a lost list machine, near the move's end | 14,026 reads failed in 9 s, all on its own side, and no write | writes and the other side go on |
| an emptied row node | whole again after 232 s, with no failed call | 300 s |

## The first round

Both rounds ran once, at ce351964, on 440 cores with the load machines, for 41 minutes.

| | 0.7.0 | this run |
| --- | --- | --- |
| page p50 and p99 over the run, ms | 11.6, 39.7 | 7.6, 19.3 |
| the worst 10 s | 72 | 56 |
| the move, s | 252 | 200 |
| failed calls | 1,294 | 0 |

**Most of the pages' gain is probably not the code's.** Each side had nine gateways for reads in place of six, control had two cores in place of one, and there were 24 load machines in place of 10. The hosts were also quieter.
[The code's own gains](what-a-page-waits-for.md) were about 2 ms. The p99 of a single second was over 30 ms in 64 of the two sides' 890 seconds.

### The slow windows have two causes

- **Evicting the row store's files** stalls reads for up to 150 ms, on both sides at once. That second had a p99 of 110 ms, and the next one 22. The slow pages waited for their row.
  Since it passes so quickly, I guess that the cause is the eviction itself, which unloads every mapping, and not the cold cache. I did not trace it. The second round's eviction did no harm.
- **A starved load machine** is the likely cause of the worst windows of the baseline and the move, both in the west. Their slow pages spent about 2 ms at most in the gateway, and 51 to 80 outside it.
  One western load machine lost 0.5 cores on average and 2.2 at worst, and its own worst window was 205 ms. It had passed the check before the run.

### Acknowledgements

The median was 21 to 25 ms, which alone is the floor for the p99. The east's baseline had a p99 of 182 ms, and its slow writes spent 102 ms in the commit. The west's had 54.
Log nodes then still read 20 MB/s and wrote 30 on average, so I suspect upkeep that was left from the load. Their loops ran 0.44 cores and waited 0.57 for one, with only 0.05 stolen. So they wait for their own machine, and not for its host.
Leaders handed over for a starved host 18 times.

### The move

| seconds into the move, for one eastern row node | stage |
| --- | --- |
| 0 to 87 | the fetch of 8.2 GB. A log node sent 35 MB/s over the move, of which 15 were live traffic, on a machine with 2 of its 3 cores busy |
| 87 to 96 | sorting the posts |
| 96 to 138 | the builds. The content shard took 41 s of those 42 |
| 138 to 150 | catching up |
| 155 to 200, for all nodes | digests, the trial and the cutovers |

**The fetch is now the largest part, and it is slower than 0.7.0's 74 s.** The log's pace holds it, since log machines have little idle time. Cheaper log nodes would therefore help acknowledgements and the move alike.

## The second round

It began with a rollback after `finish`, which took 221 s with no traffic. [Its last line](full-0.8.0-faults.json) has `wrong` 768, all of them `behind`, so bench exited with 1. The final check found no difference.

- **The partition failed no call,** where 0.6.1's had failed 17,840. It began 21 s into the move. The catch-up took 16.5 s, where 0.6.1's took 18, so the 10 s are still missed. The worst page p99 meanwhile was 27 ms in the east and 31 in the west.
  For about 10 s after the heal, the east's median acknowledgement took 190 to 300 ms. Only the list store served then, so this does not show what row nodes need.
- **A list machine was lost by accident,** 183 s into the move. I do not know why. Its memory had been nearly all in use, so the node may have caused it. Its row copies were being verified, and 14,026 reads failed in 9 s. No write failed.
- **An emptied row node was ready again after 232 s.** It copied six shards one after another, at 90 to 125 MiB/s, in 150 s. Verifying the last took most of the rest. The east's page p99 was over 30 ms in 2 of the first 180 seconds, and no call failed.
- **The move took 526 s, because of the new hurry.** The list store had grown to about 96% full, so control paused every feed shard that shared a row node with the fullest list nodes' content. Those nodes fetched the log for one shard, and after its cutover fetched it again for five.
  The hurried shards moved after about 190 s, which gained nothing. Either paused copies must fetch from the start too, or a hurry must wait until they have begun.

## Next

1. Make a hurry share the first fetch.
2. Trace the eviction's stall on one node.
3. Take work off the log machines. They hold back acknowledgements, the fetch and the catch-up.
