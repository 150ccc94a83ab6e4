# A final check counted 10,802 wrong answers

## Found by

The benchmark's own final check, in [run r2 of 0.4.0](../runs/runs-of-0.4.0.md). A model repeated the run's mistake on one machine.

## How it showed

r2's final check counted 10,802 wrong answers. The next round's traffic had been started while it ran, and the count was put down to that without a trial.
Much earlier, [efe2702 counted 7](../baseline.md#its-runs-at-box-scale) in a move, and the rule that they broke was not kept.

## Cause

The final check compares a quiet cluster with a model of the rounds so far. A round is marked complete before its check, so `bench` lets the next one start.
The check then counts every answer that shows one of the new events as wrong. That is enough to explain r2's count, but the trial below cannot prove that it was the only cause.

## Fix

None, since no fault of the cluster showed. `bench` still does not refuse a round that starts during a final check.

## Test

A trial, with no new test. Each build played four rounds on one history, on four cores of a busy machine. Round 3 was started as soon as round 2 printed `Checking ... against the model`.

```sh
bin/feedshift local up --dir D
bin/feedshift bench --scale small --seed 12 --dir D --load-only
bin/feedshift bench --scale small --seed 12 --dir D --round N --keep-list --warm-up-s 10 --baseline-s 5 --after-s 5
```

| build | round | its final check | `checked` | `wrong` | `wrong_by_rule` |
| --- | --- | --- | --- | --- | --- |
| 199fe28 (0.4.0) | 1 | alone | 182,491 | 0 | |
| | 2 | **beside round 3** | 182,059 | **47,149** | counter 40,803, extra entry 6,146, entry 174, missing entry 26 |
| | 3 | alone | 184,446 | 0 | |
| | 4 | alone | 182,128 | 0 | |
| c6a43b3 | 1 | alone | 183,516 | 0 | |
| | 2 | **beside round 3** | 181,087 | **47,742** | counter 40,064, extra entry 7,460, entry 189, missing entry 29 |
| | 3 | alone | 184,411 | 0 | |
| | 4 | alone | 182,350 | 0 | |

No round had a failed call or lost a node.

**What it shows:**

- The mistake alone gives tens of thousands of wrong answers, with either build.
- They began in the second in which round 3's traffic did. Until then, 0.4.0's check had run for 12 s and compared over 640,000 entries, and found none.
- The four rules are those that new likes, posts, follows, edits and deletes would break. No page broke a rule of order, fullness or form.
- The stored data was right. Round 3's check knew all of the events, read every feed and counter of the same cluster, and found nothing wrong.

**What it does not show:**

- That all of r2's 10,802 had this cause. The journal has neither their rules nor their times, and r3 was stopped before the check that would have told. A few real ones could hide among them.
- Anything about r2's size or build. It had over 300 times the data, separate machines, and 90a75be with trial switches. The later run f2, with all of the data, had no wrong answer.
- **The cause of efe2702's 7, which remains unknown.** They came before the last cutover, so no final check counted them, and this mistake does not explain them. That commit was not run again.
  They may have been posts that took over 3 s to show: its other runs had acks of a second, and its successor e4d048b had [3 `stale` answers in a stall](../runs/box-runs.md). That is a guess.
