# Slow reads in a cluster's first seconds

No longer current. The fault [was fixed later](bugs/first-reads-of-a-cluster-are-slow.md). It needs cold processes and a starved machine, and 0.3.0 has it too.

`chaos --seed 1469725491` on 7dd7552 broke "reads served" 12 times, on a machine with a load average of over 50. All twelve reads began in the first 2.6 s of traffic, took 1.0 to 1.4 s, and were answered rightly.

- Three were among the first requests, and spent about 0.9 s outside what `Server-Timing` covers. That points to cold HTTP code, in the gateway or in the client. The two were not told apart.
- Nine fell in one stall, eight of them on one gateway. They waited 260 to 770 ms for a row and up to 710 for a gather. That gateway also had a collection of 86 ms.

Writes were as slow. In the fifth second the medians of both were down to 50 ms.

## Old against new

Each run had that seed and `--minutes 0.02 --faults FREEZE`, which starts no fault, and was pinned with `taskset`. Other work shared the cores. The runs on four cores went side by side, and swapped cores. Those on eight alternated.

| cores | the machine's load average | release | reads that broke the promise | slowest read of the first 3 s |
| --- | --- | --- | --- | --- |
| 4 | 88 to 122 | 0.3.0 | 332, 428 | not compared |
| 4 | the same | 223a636 | 278, 623 | not compared |
| 8 | 30 to 72 | 0.3.0 | 0, 0 | 877 ms, 692 ms |
| 8 | the same | 223a636 | 0, 0 | 591 ms, 759 ms |

Two runs each show no difference beyond the noise.

## What would help

A gateway that reads from itself before it is ready could have cured only the three. The other nine waited for list, log and control nodes, whose write paths cannot be rehearsed without saving events.
Java's ahead-of-time cache might warm those, and is untried.
