# The runs of release 0.5.0

Figures are of their time. Latencies are in ms.

## One machine, against 0.4.0

Release 0.4.0 (199fe28) and da8c6ac took turns, in the order shown, on a 32-core virtual machine that ran nothing else. Its processor was an AMD EPYC. Each commit used its own generator, whose code is the same.
These are all of the runs. The fixes after da8c6ac were not timed.

```sh
bin/feedshift bench --scale box --seed N --baseline-s 30 --after-s 20
```

The phases are those of 0.4.0's comparison with 0.3.0, and shorter than the default 120 s. So these runs saw less of the row store than a default run does.

**No run had a wrong answer, a failed call, a refused write or a lost node.** Each checked 2.6M to 3.0M answers.

| commit | seed | entries | load | move | page p99, worst 10 s | ack p99: baseline, move | their ratio | longest delay by a cutover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 199fe28 | 730100 | 102.1M | 102.9 s | 79.2 s | 14.6 | 9.9, 30.3 | 3.06 | 13.7 |
| da8c6ac | 730100 | 103.8M | 91.7 s | 84.5 s | 22.0 | 10.1, **71.7** | **7.09** | 12.6 |
| 199fe28 | 730101 | 102.5M | 95.6 s | 79.0 s | 14.2 | 10.0, 18.8 | 1.87 | 14.1 |
| da8c6ac | 730101 | 104.2M | 96.2 s | 104.0 s | 21.0 | 9.5, 17.0 | 1.79 | 30.1 |
| 199fe28 | 730102 | 102.3M | 96.7 s | 104.5 s | 16.5 | 9.3, 45.1 | 4.82 | 15.2 |
| da8c6ac | 730102 | 104.1M | 110.0 s | 85.4 s | **32.8** | 9.9, 17.3 | 1.75 | 14.0 |
| 199fe28 | median | 102.3M | 96.7 s | 79.2 s | 14.6 | 9.9, 30.3 | 3.06 | 14.1 |
| da8c6ac | median | 104.1M | 96.2 s | 85.4 s | 22.0 | 9.9, 17.3 | 1.79 | 14.0 |

- **The worst page p99 got worse,** by 1.5 to 2.0 times in each pair, and the ranges do not overlap. One run missed the floor of 30. The phase of the worst window was not kept, and [the likely cause](../bugs/first-second-of-a-move-slows-pages.md) is the move's first second.
- **The move's time shows no clear change.** Both commits took from about 80 to 105 s, against a floor of 60.
- **A move still slows acknowledgements.** The median ratio fell, but da8c6ac also had the worst run, so no gain is shown. No run met the floor of 1.25.
- **A whole run's median CPU time rose by 6.5%,** from 5,518 to 5,876 s. The ranges overlap: 5,314 to 5,808, and 5,367 to 5,992.
- **Verification counted about 1.7M more entries** with each seed, whichever move took longer. A later cut of verification would count more live posts, but that was not checked.
- The host withheld 59 s of CPU time in the first run, and 6 to 10 s in the others.

## The simulation

`simulation/sweep 8530000 400 3` ran fresh seeds at da8c6ac, and **399 of 400 passed.** None of them has an archive, which takes a negative seed.

Seed 8530384 broke the rule `well formed`, and did so again when run alone. A refresh got 410 because an unfollow came between two of its pages, and the checker did not allow that answer.
The fault was the checker's: it had dropped the first page with its lost data center. be14e54 [corrects it](../bugs/refresh-skips-a-post-after-an-unfollow.md).
The seed passes at da8c6ac with that change alone, and at 411293f. The other 399 were not run again.
