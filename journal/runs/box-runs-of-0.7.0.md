# Release 0.7.0 at `box`, beside 0.6.1

Figures are of their time, and latencies are in ms. The two commits took turns on a fresh virtual machine with 32 AMD EPYC cores, as root, each run with a fresh seed and the whole final check.
The fixes after 767044b, which keep wrong values out of the hot sets, were not timed. No run had a wrong answer or a failed call.

```sh
bin/feedshift bench --scale box --seed N --baseline-s 30 --after-s 20
```

| commit | seed | load | move | page p50, p99 | page p99, worst 10 s | no gather | ack p99: baseline, move | their ratio | CPU time withheld by the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8ff1d4c | 350971868 | 129 s | 247 s | 3.6, 12.0 | 17.0 | | 19.8, 22.7 | 1.14 | 1,719 s |
| 767044b | 25858490 | 70 s | 251 s | 1.9, 6.5 | 14.7 | 99.7% | 16.1, 15.7 | 0.98 | 268 s |
| 8ff1d4c | 335410344 | 94 s | 129 s | 2.5, 10.4 | 14.5 | | 8.8, 12.6 | 1.44 | 20 s |
| 767044b | 957403225 | 62 s | 117 s | 1.8, 6.4 | 9.5 | 99.6% | 10.1, 14.0 | 1.39 | 3 s |
| 8ff1d4c | 358198149 | 91 s | 174 s | 2.4, 9.7 | 14.3 | | 9.5, 11.7 | 1.23 | 3 s |
| 767044b | 747659667 | 62 s | 96 s | 1.9, 6.5 | 8.6 | 99.5% | 10.2, 12.7 | 1.25 | 2 s |

- **Pages and the load are faster beyond doubt.** Their ranges do not overlap. The slow pages now spend their time outside the gateway, and 0.1 ms in a gather.
- **The move's gain is not shown.** Its median fell from 174 to 117 s, but 0.6.1's own runs spread over 119 s, and the worst run is the new code's. The feedback from latency still sets its time.
- **Acknowledgements gained nothing here.** On loopback there is no round trip for the pipelining to hide.
- [An earlier series](../move-pipeline.md#time-slots-at-the-disk), of nearly this code with shorter phases, had worse runs: ack ratios of 1.44 to 1.56, and worst windows of 42 and 120.

One more run, of 0.6.1's code in its new packages on a machine that had other work, moved in 341 s with no wrong answer and no failed call.
