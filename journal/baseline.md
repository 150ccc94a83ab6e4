# The baseline

Baseline: 9171f172b348c2741bb5524839a836584255bbf7

This is the tag `baseline`: the first commit that was shown to pass `bin/test` and to end `small` and `box`
with no wrong answer. [box-runs.md](runs/box-runs.md) has its three `box` runs. `bench --scale small --seed 77` moved
1,283,865 entries in 5.0 s, with a worst page p99 of 9.0 ms and none of 185,855 answers wrong.

**The tag has moved twice.** efe2702 never finished a `box` run with no wrong answer, and e4d048b turned out
to fail its own tests. Either would have flattered later commits.

## The second choice, e4d048b

At `box` scale, on a 32-core AMD EPYC virtual machine with one disk. [box-runs.md](runs/box-runs.md) has the
commands, the other figures and the later commit's runs.

| seed | entries | move | page p99, worst 10 s | ack p99: before, move | refused writes | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 102.1M | 63.0 s | 75.8 ms | 9.7, 77.3 ms | 51,160 | 0 |
| 202 | 102.6M | 65.1 s | 4,686 ms | 9.9, 5,997 ms | 482 | **3** |
| 203 | 101.9M | 45.3 s | 1,360 ms | 10.7, 1,327 ms | 91,846 | 0 |

Seed 202's wrong answers were stale ones, in a run with a stall of several seconds and a busy host.
Two earlier runs, seeds 101 and 103, had none.

`bench --scale small`, on 4 cores of a busy machine, moved 1,271,253 entries in 6.6 s. Its worst page p99
was 66.6 ms, and none of 186,079 answers was wrong.

### Its tests do not all pass

- `bin/test` fails. It stops at one Error Prone warning, about parentheses in the list store's `Slab`.
- Without those checks, `mvn verify` passes 692 of 696 tests, including all system tests.
- The four failures are in the simulation. In three, a row node crashes on a division by zero.
  The fourth is `PlantedBugsTest.aBlindBackfill`.

## The first choice, efe2702

### Its small runs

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

### Its runs at `box` scale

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
