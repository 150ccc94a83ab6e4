# Three full runs of 0.10.0

## The questions

These were written before the runs. Does `deploy`'s own plan for 75 four-core machines a side meet the floors in three consecutive runs, one of them with the `app` shape?
[The trial](more-machines-for-the-floors.md) suggests so for the move. For pages it tests a generator that uses all of its cores, 17 list machines in place of 10, and control on four cores.
One machine cannot carry those rates or that data.

## The answer

**No. It meets the floor for the load, nearly that for the move, and the ratio in both runs whose figures survive. It misses those for pages and for acknowledgements.**
[The manual](../../docs/performance.md#full-scale) has the method and the figures, and [full-0.10.0-third.json](full-0.10.0-third.json) is the third run's last line. The runs took 728 cores for 46 minutes.

**The gains over 0.9.0 are probably the machines' more than the code's.** The cluster had 600 cores in place of 374, and 0.9.0 had moved one side in 89 s with as many row machines.

- **The move ends with its slowest machine.** The east and the west took 77 and 97 s in the second run, and 94 and 118 in the third. The first copies were built after 61 to 76 s, and the last up to 22 s later. Verification went on for 8 to 18 s more.
- **Four loops did not cure the load machines.** One that lost 2.2 cores still had a worst window of 195 ms in the `app` run. In the third run, those that lost as much had about 70.
  The page p99 was over 30 ms in 44 of the two sides' 686 seconds in the second run, and in 38 of 726 in the third. The generator lagged by over 4 ms in 26 and 18 of those, where 0.9.0's had in 63 of 68.
- **Seventeen list machines did not cure a starved one.** The third run's worst window waited 42 ms for rows, late in the move, while a list machine lost 2.5 cores. That miss is the system's own: every western load machine saw it.
- The cut was a small part of each worst window that I have, with control on four cores.
- **The median acknowledgement takes 15 to 16 ms.** Bare messages alone had an ack p99 of 44 to 75 ms on these machines, so the 25 probably needs another pattern of messages.
- The `app` run's 873 ms around a cutover is an upper bound from one page. I did not trace it.

## What went wrong in the method

- **I lost the first run's result.** The copy of the first load machine's output failed, and the next run's start then deleted it. Its figures come from the progress lines that I had seen, its exit code of 0, and the other machines' files. I did not repeat it.
- The second run's bare messages were to start at a time that had already passed, so they did not run. Those before the third run came within a minute of the second's end.
- No load machine was set aside, since the trial's check had predicted so little.

## Next

1. Let a gateway read a feed from a live row copy when its list node is slow, or keep two list copies. Nothing else passes over a starved list machine.
2. Let a shard cut over without its slowest copy, which would save about 20 s.
3. Time a partition's catch-up and an emptied row node on this layout. Neither was played.
