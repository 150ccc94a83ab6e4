# Do more machines meet the floors?

## The questions

These were written before the run. [Release 0.9.0](full-run-of-0.9.0.md) missed the floors for pages, the move and acknowledgements on 374 cores.

1. With 24 row machines a side in place of 15, each builds five eighths as much. Does the move then end within 120 s?
2. Log machines of three cores were 90% busy. Do four cores keep the acknowledgements' ratio, and do two replicas on each do better than three? The east has 12 log machines and the west 18, for 12 partitions.
3. What is left of the pages' miss once starved load machines are set aside, and what do bare messages take on the same machines?
4. Why does one side load its history more slowly?

One machine cannot carry those rates or that data, and no host withholds its cores.

## The run

It ran once, with release 0.9.0 and seed 100401, on 500 cores and 144 more for the load. Each side had 24 row, 10 list and 12 gateway machines of four cores, and three control machines of two.
The baseline lasted 80 s and the last phase 60. No answer was wrong, and no call failed. I left out the bare messages to save the machines' time.

| | baseline | move | after |
| --- | --- | --- | --- |
| page p99, and that of the worst 10 s, ms | 32, 39 | 34, 75 | 33, 60 |
| ack p99 in the east, with 12 log machines | 35 | 54 | 39 |
| ack p99 in the west, with 18 | 37 | 44 | 36 |

## The answers

1. **The west moved in 89 s, and the east in 125.** One eastern list machine lost over two cores to its host for minutes, and its digests took 24 to 28 s each in place of 3.
2. **More log machines lower the ratio:** 1.19 against 1.54. Starved load machines raised the west's baseline, which flatters it.
3. **Pages had three causes, each a starved machine.**
   - The same list machine kept the east's ordinary second at a p99 of 34 ms.
   - Two of the east's control machines each lost a fifth to a half of their cores together, and slow pages then waited 41 ms for the cut.
   - The worst windows were again the load machines'. I had set aside six of the seven that failed one of four checks during the load. The seventh held the run's state.
     **The check predicts little:** the three machines with the worst pages had all passed it four times, four minutes before the traffic. A host is busy for 20 to 200 s at a time.
4. **Neither side was slower this time.** They took 1.1M and 1.0M events a second, and the load ended after 421 s.

## What changed because of it

**The generator now has a loop for every 350 requests a second, in place of 1,500.** By chance the east's load machines had run two loops and the west's one.
Those that lost 1.6 to 2.5 cores had worst windows of 54 to 130 ms with two loops, and of 58 to 281 with one. A loop is a quarter busy, so I took it that a single one falls behind once it gets only a third of its core.
A machine's loops now share the check that counters never fall, which would otherwise have become weaker.

Checking pages is 30% of a loop's time. I did not move that to another thread, since four loops already cut each one's work by more.

**`deploy` gave 18 or 21 row nodes eight content shards,** so that some had to build two. It now gives them six or seven. I found this while planning the next runs, and have not timed it.
