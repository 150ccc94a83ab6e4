# What a page waits for on busy hosts

## The question

With the hot set, an ordinary second at full scale still has a page p99 of 27 to 40 ms. Which of a page's remaining parts sets that: the call for the cut, the call for own writes, the row,
the ties, standing aside, the page's bytes, or the generator? One machine cannot say, since its network costs little and no host withholds its cores. The trial needs the full rates and the
full number of log, row and gateway machines, but only a seventh of the history and six list machines a side.

A second cluster asks what the first left open. Do smaller load and list machines lose less to their hosts, does control need a second core, and should a page's gather be tied?
It also times the new choice of gateways as it ships, and three rules of the write path.

## The method

A trial build changed its settings on all machines at once, every 2 or 3 s and in a shuffled order, so each setting met the same hosts. That code and its scripts are at commit b13c690c, and the first cluster's at 4e92c1ae, both in `machines/lab`.
The first cluster had, on each side, 11 log, 15 row, 6 list, 3 one-core control and 6 load machines, with 9 gateways for reads and 3 for writes. **The east served from the row store, and the west from the list store.**
Figures are in ms, and are the medians of a setting's slots unless they say otherwise. Differences under 3 ms at p99 are noise.

**The history was a seventh or a tenth of the full one, which is kinder.** No page gathered unless a setting made it, and no row came from a disk. Feeds were denser, so the trial left out the second read of a row that a dense feed's `top` needs.

## The answer

**An ordinary second has a p99 of 19 to 29 ms with nine gateways for reads. The worst 10 s belong to starved load machines first, then to starved list nodes, and then to control on one core.** The calls for the cut and own writes are a small part.

These are 200 s of pages, by the time that their own load machine lost to its host in the same slot. The cluster is the same in every row.

| cores that the load machine lost | share of pages | row store: p50, p99 | list store: p50, p99 | p99 outside the gateway |
| --- | --- | --- | --- | --- |
| under 0.25 | 52% | 7.3, 18.5 | 7.0, 22.8 | 8 to 9 |
| 0.5 to 0.75 | 7% | 8.3, 20.5 | 8.3, 23.8 | 10 to 11 |
| 1 to 1.25 | 5% | 10.3, 24.5 | 9.8, 28.8 | 14 |
| over 1.5 | 12% | 14.0, 42.8 | 13.3, 45.0 | 30 to 33 |

Over all pages, 4 of the row store's 21 windows of 10 s missed the 30 ms, and 11 of the list store's. Counting only load machines that lost under half a core in that slot, the worst windows had 24.5 and 36 ms, and one of 40 missed.
That is a diagnosis and not a result, since the workload counts every page. A host is busy for 10 to 60 s at a time, and the load machines took turns. So the new step `vet` cannot be enough: it passed a machine at 0.14 that lost 1.3 cores three minutes later.
Load machines of eight cores lost as much as those of four.

## Each setting alone

The first table has three slots for each setting, and the east moved to the row store during it. The second has nine or ten, and from its third row on each also has no packet pacing.

| page p50, p99 | east | west | verdict |
| --- | --- | --- | --- |
| 0.7.0 | 8.8, 25 | 8.2, 30 | |
| clients ignore a gateway that stands aside | 7.8, 45 | 7.5, 30; 39 over all its slots | **Standing aside pays,** although it concentrates the load |
| and do not pass over slow ones either | 8.0, 39 | 8.2, 37 | |
| six gateways for reads | 7.2, 22 | 9.0, 31 | Within the noise, with only three slots |
| pages of 5 entries, so a tenth of the bytes | 7.5, 20 | 7.2, 28 | Bytes cost about 1 ms, and a tenth of a core on each gateway. Compression would cost more |
| a fetch of the cut for every read, without the gap of 2 ms | 9.5, 31 | 9.8, 30 | Control is overloaded: the cut's p99 rises to 22 and 25 |
| reads on their own HTTP loops | 10.5, 33 | 9.8, 42 | The same, since each loop fetches the cut. The row came no sooner |
| packet pacing at 400 µs | 11.8, 26 | 11.0, 29 | 30% fewer packets, and 3 ms slower |

| page p50, p99 | row store | list store | verdict |
| --- | --- | --- | --- |
| 0.7.0 | 7.2, 21.2 | 6.8, 20.8 | |
| no packet pacing for reads | 7.0, 20.0 | 7.2, 22.8 | No change, so it stays for busier gateways |
| **no call for the cut, and none for own writes** but after a write; wrong on purpose | 6.5, 17.1 | 5.1, 22.1 | The most that leases could gain |
| own writes are not tied | 7.0, 19.0 | 6.8, 25.0 | That call's own p99 stays at 8 to 10. **The tie is deleted** |
| nor is the row | 7.5, 20.2 | | The row's p99 rises from 8 to 10. Kept |
| own writes and the cut are not tied | 7.0, 18.0 | 7.2, 28.0 | The cut's p99 rises by 1 to 2. Kept |
| the generator repeats a page at another gateway after 18 ms | 7.2, 20.4 | 6.9, 20.5 | No gain, nor after 12 ms or the p90. A second gateway meets the same load machine and list node |
| the generator uses its loops' timers, and no pacer threads | 7.2, 18.6 | 7.1, 24.9 | No change |

Nothing came of pinning threads to cores, keeping them on one or two cores, `SCHED_BATCH`, time slices of 0.1 ms, or waiting out the injected latency on the network thread. These machines boot with polling in idle switched off, so I did not try keeping their cores awake.

## Why a page still makes three calls

Without a token, "never backward" needs each read to learn of every cut that another gateway has shown, and "own writes" of every write that another has acknowledged. Either the read asks after it began, or the cut and the ack wait until every gateway has been told.
The second way needs leases, so that a dead gateway stops being waited for. Then right answers depend on clocks, which today they never do, and each ack waits for the most starved gateway. A session token does not help, since it need not be the reader's latest.

The two calls run beside the row's. Own writes come after 2 ms with a p99 of 8, and the cut after 3 with a p99 of 10. Leaving both out took 0.5 to 2 ms off the median, and at most 3 off the p99. It saved a third of the packets of gateways and log machines, and 0.2 cores on each.
I did not build it. With the calls, a side's gateways send and receive about 18 packets for each page, its share of counter reads and writes included, and without them 12.

## Choosing a gateway

Each of the generator's 24 loops counted its own open requests, about five among nine gateways, so it nearly took turns. These figures are over all of 11 or 12 slots, from load machines that lost under half a core.

| a read goes to the gateway with | row store: p99, p99.9 | list store |
| --- | --- | --- |
| the fewest open requests of this loop | 20.5, 40 | 22.5, 36 |
| the fewest of this machine | 20.0, 34 | 22.8, 37 |
| the least mean time, times its open reads and one | 19.8, 31 | 23.8, 38 |
| **the least mean time, plus a quarter of its open reads' ages and 0.5 ms for each** | **18.5, 26** | 23.0, 38 |
| the same with a sixteenth of the ages | 17.5, 25 | 25.0, 42 |
| the chosen one, and five of nine may stand aside | 18.0, 27 | 23.3, 54 |
| the chosen one, without rests for a high p95 | 17.8, 31 | 23.0, 52 |

The list store gains nothing, since its tail is the row: a p99 of 12 to 24 ms against the row store's 9, with 1.8 ms less of injected latency. A feed has one list copy, and its machines lost up to 2.3 cores.

The Java client keeps a hedge, at the p99 and no sooner than 30 ms. It does nothing for busy hosts, but a frozen gateway held a read for 10 s. The generator does not hedge.

## The second cluster: smaller machines are worse

One-core control machines had lost the least to their hosts, so I guessed that many small load and list machines would help. **That was wrong.** Each side had 16 load machines of three sizes with equal shares, list machines of two sizes, and control on two cores.
Its hosts were busier: log machines lost 0.38 cores, against 0.17. These are all calls of about 11 minutes, under all settings.

| p99, by the machine's cores | 4 | 2 | 1 |
| --- | --- | --- | --- |
| a load machine's pages, on the row store | 28 | 39 | over 200 |
| the same on the list store | 43 | 67 | 146 |
| a list machine's rows | 28 | 36 | |

Over all load machines, every window of 10 s missed the 30 ms. **Even those of four cores had worst windows of 48 ms on the row store, and 76 on the list store.** No answer was found wrong during the traffic, but neither cluster ran the final check.
Two one-core generators failed reads as the traffic began, with all their connections busy. I did not count those.

Each setting had 33 or 34 slots. The small load machines drown the pages' p99, so these go by the medians and the gateways' own times.

| setting | result |
| --- | --- |
| the new choice of gateways, against the old | The median falls by 0.4 and 0.7 ms |
| own writes are tied again | That call's p99 is 17 and 10 ms, against 16 and 11 |
| the cut is not tied | Its p99 is 12 and 11, against 11 and 11. With two cores for control the tie gains nothing, and it stays for control on one |
| 2% of reads gather everything, tied or not | No gain from the tie |
| fetches of the cut 1 ms apart | The cut comes up to 0.5 ms sooner, and the page does not |

Control kept 0.75 of its two cores busy, and the cut was the longest stage of about 1% of slow pages.

## Next

1. **The list store's one copy of a feed is the largest part that is ours.** A second copy would let gateways pass a starved list machine over, as they do on the row store, for twice the memory. A shorter move also leaves fewer windows on it.
2. Give each side a dozen load machines of four cores, so that each is lightly loaded.
3. Repeat the ties of rows and gathers on the full history, where they read from disks. Pages with the hot set off were not timed.
