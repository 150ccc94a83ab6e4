# The baseline

Baseline: efe2702590bb21c14a9850992fc8a22269f13571

This is the tag `baseline`. It was measured on a 32-core AMD EPYC virtual machine with one disk and
nothing else running. **At `box` scale it gave wrong answers in one run of four, and no run printed a result.**

## Small runs

These two ran side by side, on 16 cores each.

| | `bench --scale small` | `demo` (64 s in all) |
| --- | --- | --- |
| page p50 | 7.1 ms | 7.4 ms |
| page p99, worst 10 s | 18.8 ms | 27.6 ms |
| ack p99 before the move, and during it | 14.5, 14.0 ms | 20.0, 30.3 ms |
| move | 1,270,386 entries in 4.95 s | not recorded |
| longest delay by a cutover | 45 ms | not recorded |
| visible everywhere in | 243 ms | 260 ms |
| answers checked, wrong | 185,804, 0 | 169,681, 0 |

## `box` scale

The figures come from the progress lines. Only the last 20 s or so of those were kept.

| seed | warm-up, baseline, after | how it ended | highest 5 s p99 in those lines: page, ack | wrong |
| --- | --- | --- | --- | --- |
| 101 | 20, 25, 15 s | stopped at 270 s, backfill 48% done | 28 ms, 852 ms | 0 so far |
| 102 | 20, 25, 15 s | stopped at 270 s, backfill 94% done | 87 ms, 1,045 ms | 0 so far |
| 103 | 20, 25, 15 s | stopped at 270 s, backfill 99.6% done | 12 ms, 758 ms | 0 so far |
| 104 | 10, 15, 10 s | hung after the move; stopped at 420 s | 20 ms, 244 ms | **7** |

The first three alternated with e4d048b. My time limit was too short, which is no fault of the commit.
At 270 s it was still moving, where e4d048b had finished its move by 215 s.

Seed 104 moved and verified 102,552,781 entries in 61.0 s. It counted 7 wrong answers before the last
cutover, and I did not keep which rule they broke. Its last progress line came at 287 s, during the
`after` phase, and nothing followed for over two minutes. I do not know why.

So there is no ratio of page p99 against the baseline at this scale. The later commits' runs are in
[box-runs.md](box-runs.md).
