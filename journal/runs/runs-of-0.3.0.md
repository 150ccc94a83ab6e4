# Release 0.3.0 on one machine

[The docs](../../docs/performance.md) have the figures that stand. These are the other runs, and what all of them showed. [One run](runs-of-0.3.0-separate.md) was on separate machines.

## `box`

| commit | run | result |
| --- | --- | --- |
| 3a4ea3f, before the new stores | `standard`, seed 2001, beside test suites | no wrong answer or failed call. The move took 263 s, and the worst page p99 was 428 ms |
| 2270d89 | `stars`, seed 3203 | no wrong answer, but **1,160,838 refused writes**. The move took 178 s. Page p99 was 12 ms before it, 200 in its last seconds, 257 around `finish` and 169 after. Steal was 251 s |
| de36328 | `growth` at `--fraction 0.01`, seed 3204, on 16 cores beside the tests, as root | row nodes of 512 MiB, which get no optimizing compiler. I stopped it at 1.9 times their memory, since the import got only 2,000 events a second. No answer had been wrong. The page p99 of 5 s was mostly 30 to 55 ms |

- **`stars` filled the list store.** Its heap was 7.2 GB, nearly full after the load, and full two minutes into the move. A full store now refuses likes too, so nearly every batch failed. This may also be why
  a `stars` run of 0.2.0 failed other users' calls. A large local cluster now gives its list nodes over 10 GB. **That only put it off:** the next run was full 215 s into a move of 235 s. A list copy frees nothing
  while a digest pins it, which may be what tipped it over. I did not measure that. A shorter move would avoid it.
- **The move is 1.6 times as long as 0.2.0's,** whose worst pages were 3 to 6 times slower. I did not isolate the cause. The throttle allows acks a fifth more than their baseline, and the baseline fell from 14.4 ms to 9.4, so its limit is
  tighter. Filling the cache before a copy is verified is paced too. The ack p99 in the move is lower than 0.2.0's in every pair.
- **The prototype's bad acks did not come back,** and I did not find their cause. This release has neither its mapped files nor its replay to the newest cut. One run of 0.2.0 itself had an ack p99 of 352 ms in the move, and one `app` run
  of this release a single 5 s of 257 ms, so the prototype may not have been to blame.

## `bench node`, row store

Each line is one run on a shared machine. Pages are µs: first, after live traffic, and after the page cache is dropped.

| code | pages | cores for live events | beside it |
| --- | --- | --- | --- |
| 093fa02: equal shares, half of the spare memory | 1,070, 662, 1,320 | 0.189 | 0.2.0: 1,560, 1,300, 2,310; 0.179 |
| 1c83ec0 | 1,070, 826, 1,380 | 0.207 | 0.2.0: 1,450, 1,370, 2,410; 0.187 |
| 5eff1cf: three quarters of the spare memory | **3,400**, 637, 928 | 0.193 | the same with five files for content: 838, 631, 934; 0.223 |
| 40c184c: one level for all files | 796, 931, 1,360 | 0.229 | 0.2.0: 1,480, 1,390, 2,280; 0.173 |

The 3,400 was [a merge's result with no room](../file-indexes.md#wrong-guesses). Five files gained nothing that one window of 48 s could show, since a single large merge decides it.
The last run's later pages and its merges cost more than the run before. I took that for old files growing back after every merge, and d0e8170 leaves room for merges, but I have not measured that change here.

The floor of a quarter is far off. In a profile of a content node, lookups are now a third of a call, and the socket, TLS and waking threads about half. A page still makes three calls, and a feed's row is in all seven files.
Next I would hold the small feed files whole, put a post's likes in its record, and measure a window long enough for several large merges.

## The promises

| check | commit | result |
| --- | --- | --- |
| `chaos --seed 3301 --minutes 3`, not as root, on 16 cores | fe8a7b1 | all 19 promises held in 67,942 answers, through 12 faults. Among them were a full disk and a starved side with no writes there, and a side that went back in time, took writes and was refilled |
| 300 seeds from 3400000 | 62484e8 | all passed |
| a client and checker that share no code with the project, seed 3302 | fe8a7b1 | all 27 of its checks held in 16,246 answers: pages, counters, own writes, freshness and `Feedshift-Behind`, sessions, order, refreshes, epochs and exports |

That checker's first runs, at 3a4ea3f, found two faults. A sound side stopped serving when the link returned to one that had gone back in time, and `Feedshift-Behind` was too low after a restart. The simulation found that a waiting `finish`
kept rebuilt copies from being verified, and that a session could read without a carried-over event. The test that fills real list nodes found that merges kept freed copies on the heap. All five are fixed, and have tests.

**Open:** on few or busy cores, reads in a cluster's first seconds take over a second, which made several earlier `chaos` runs fail. The throttle cannot pass 0.1.0's test of lone hiccups: its pace falls to 0.03, where that test wants over 0.5.
