# Release 0.3.0 on separate machines

The question was whether the row store now carries its share of the full load, which [0.2.0's could not](runs-of-0.2.0.md). **It does:** five minutes with no failed call,
on row machines that were 33 to 44% busy. **But the move took 594 s, where 0.1.0 took 181 s on the same machines,** and pages were slower than 0.1.0's until the cutovers.
Both releases miss the 30 ms for pages. Each ran once.

## The machines

There were 22 virtual machines of 4 AMD EPYC cores, 16 GiB and 25 GB of free disk, in two sites 60 ms apart, taken as they came. One in each site sent the load.
Given ten lines a side with `disk=22`, `deploy` chose 3 log and control nodes, 2 list nodes, 3 row nodes and 2 gateways, with 9 partitions, 16 shards and a cut every 50 ms.
0.1.0's `deploy` chooses the same numbers, and each machine kept its role. At `--fraction 0.2`, a list node has a tenth of a full copy, where eight would have an eighth each.
A row node has a fifth of a copy and a fifteenth of the reads, where twelve would have a quarter and a twelfth. So the stores carry four fifths of their load in that layout.

Nodes had `deploy`'s defaults, TLS between them and the docs' tuning, and did not run as root. Clients used plain HTTP. There was no systemd, and the machines did not allow
the unit's limits on open files and priority, so those stayed at 20,000 and 0. Nothing was changed or restarted in a run.

Two trials came first, and their data was wiped: 0.1.0 at `--fraction 0.001` and 2270d89 at 0.0003. They moved in 9.5 and 6.4 s, with no failed call or wrong answer.

## The two runs

Both used the generator of 2270d89, with `--fraction 0.2 --seed 71 --baseline-s 45`: 60,000 events and 4,000 pages a second. Both had the whole final check. Latencies are in ms.

| | 0.3.0, at 2270d89 | 0.1.0, at 2d98a11, 24 minutes later |
| --- | --- | --- |
| time on the row store | 300 s | 45 s |
| failed calls, lost nodes | 0, 0 | 0, 0 |
| wrong answers | 0 of 18.7M | 0 of 6.0M |
| loading the history | 338 s | 523 s |
| **the move** | **594 s**, 471M entries | 181 s, 427M entries |
| of that, in the east: fetch, build, catch-up, verification and cutovers | about 400, 34, 28 and 54 s | about 100, 27, 12 and 18 s |
| in the west: fetch and build, catch-up, verification and cutovers | 522, 33 and 39 s | 135, 24 and 21 s |
| page p99 of the worst 10 s: baseline, move, `finish`, after | **74, 175**, 33, 47 | 24, 45, 35, 45 |
| page p99 of each whole phase | 53, 46, 27, 28 | 21, 23, 32, 35 |
| page median of each phase | 11.3, 9.9, 9.0, 9.9 | 9.3, 9.6, 11.5, 12.0 |
| ack p99 of each phase | 41, 43, 33, 36 | 42, 56, 36, 37 |
| ack p99 in the move against the baseline | 1.04 times | 1.33 times |
| longest delay by a cutover; longest time until a post shows | 73; 602 | 43; 696 |
| the generator's lateness, p99 | 2.7 | 3.3 |

Busy is the share of a machine's time that was not idle, waiting for the disk or stolen, from `/proc/stat`. It includes the virtual network, which took about a core of each log and gateway machine.
Ranges are over a role's machines, each averaged over the phase. Cores are the process's own, as a mean and a peak over the run. Memory and disk are peaks.

| role | busy %: baseline, move, after | steal %: the same | cores | resident GB | disk GB |
| --- | --- | --- | --- | --- | --- |
| **0.3.0** row | 1-2, 19-26, **33-44** | 0, 0, 0-1 | 0.8, 3.9 | 13.1 | 17.5 |
| list | 17-36, 18-37, stopped | 0-3, 0-1 | 0.7, 2.0 | 15.2 | 0 |
| log and control | 52-70, 57-70, 57-67 | 0-2, 1-2, 1-5 | 1.4, 2.3 | 4.5 | 17.5 |
| gateway | 45-54, 46-51, 49-52 | 0-6, 1-3, 1-3 | 0.9, 1.5 | 8.0 | 0 |
| load | 49-54, 48-53, 42-52 | 1-7, 1, 0 | | 0.8 | 0 |
| **0.1.0** row | 1-2, 27-37, 36-43 | 0, 0-1, 0-5 | 0.8, 3.6 | 13.7 | 7.5 |
| list | 34-42, 36-43, stopped | 0-2, 0-1 | 1.0, 2.9 | 12.4 | 0 |
| log and control | 49-68, 51-73, 48-69 | 0-8, 1-5, 0-6 | 1.4, 2.1 | 8.1 | 11.8 |
| gateway | 44-50, 43-48, 44-49 | 0-1, 0-1, 0-1 | 0.7, 0.9 | 4.8 | 0 |

After the move, 0.3.0's row nodes used 1.0 to 1.4 cores each, and 0.1.0's 1.1 to 1.4. The busiest 5 s of a row machine were 69% with 0.3.0, and 46% in 0.1.0's shorter phase.

## What they show

- **The pace made the move slow.** In the east's fetch it averaged 0.12, and was at its floor of 0.03 in 53% of the samples. `ack latency` held it in two thirds of them, and `page latency` in the rest.
  0.1.0's averaged 0.53, and no sample was at the floor. I sampled only the east. The build, which is not paced, took about as long as 0.1.0's.
- **Much of that slowness bought nothing.** The pace stayed at the floor while the log machines read 2 to 9 MB a second and were about as busy as before the move, and while the row machines were almost idle.
  A faster fetch does cost acks here, as 0.1.0's 1.33 times shows. But acks also swung by themselves: the east's p99 of 5 s was 34 to 56 ms in the baseline.
  I think that `BackgroundPace` takes such bursts for the move's doing. I did not prove it, and had no time for a run with `--no-throttle`.
- **The slow pages came with steal on the east's gateways.** Those two machines lost 6% of their time in 0.3.0's baseline, and 12 to 26% around its worst window, when the pace was near its floor. In 0.1.0's run they lost 1%.
  The west's gateways lost nothing in either baseline. There the median second had a page p99 of 17.7 ms against 0.1.0's 19.8, and in the east 32.0 against 18.6.
  Steal may have held the pace down too, but the west, with less of it, was the slower side.
- **Steal may not be all of it.** In the west's baseline, 3 of 45 seconds had a p99 above 50 ms, and none with 0.1.0. The gateways also use a third more CPU than 0.1.0's, for a quarter fewer messages.
- **A row copy takes over twice the disk of 0.1.0's,** with about a sixth more data by the end. `deploy` put the row disks' room at 458M entries, and the status called them tight during the move. At least 8 GB stayed free.
