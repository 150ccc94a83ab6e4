# What the fixes of 0.10.0 cost

Release 0.10.0 made no change for speed, so the question was whether its fixes slow the main job.

Each run was `bench --scale box --seed 5810427 --baseline-s 30 --after-s 20`, as root, on an otherwise idle 32-core AMD EPYC virtual machine. The two releases took turns, in this order. All six had `wrong` 0 and no failed call.

| release, commit | move, s | page p99, worst 10 s | ack p99 in the baseline | in the move | their ratio | load, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.3, 6846099f | 90.8 | 16.0 | 24.2 | 31.1 | 1.29 | 93 |
| 0.10.0, fb59ffc4 | 80.2 | 13.6 | 9.6 | 27.6 | 2.88 | 64 |
| 0.9.3 | 88.3 | 10.2 | 9.3 | 30.0 | 3.21 | 65 |
| 0.10.0 | 86.2 | 10.5 | 10.2 | 29.2 | 2.85 | 58 |
| 0.9.3 | 78.3 | 11.6 | 9.6 | 23.6 | 2.45 | 64 |
| 0.10.0 | 81.1 | 17.5 | 9.7 | 28.3 | 2.93 | 59 |

In the first run, the host held the machine's cores for 728 s in all, against 4 to 14 in the others. Its low ratio comes from a slow baseline.

The move and the acknowledgements are within 0.9.3's range, and miss their floors of 60 s and 1.25 as before. The worst page p99 is higher than in any run of 0.9.3, though the p99 over each whole run was 6.9 to 7.0 ms for both, the first run aside. Three runs cannot rule out a small cost there.
