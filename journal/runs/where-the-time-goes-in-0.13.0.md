# Where the time goes in 0.13.0, at full scale

## The questions

These were written before the runs. [The runs of 0.12.0](where-the-time-goes-in-0.12.0.md) took 86 and 157 s, and their writes felt the fetch. One machine cannot show whether the cures hold where each node has a few cores, a network and a host of its own.

- Does the move take at most 70 s on the same 556 cores, and what holds it then?
- Do acknowledgements stay within 1.25 times their baseline, now that [chunks come from the idle log machines](../chunks-from-idle-machines.md)?
- Do pages stay under 30 ms in their worst 10 s, beside what bare messages take?
- What do a power cut and a minute's partition cost at the full rates?

## The method

The machines were those of 0.12.0's second run: on each side 12 log machines, 24 row machines, 20 list machines and 12 gateways of 4 cores, and 3 control machines of 2, in three zones. That is 556 cores, and another 24 machines sent the load.
They were fresh and taken as they came, 60 ms apart, and `deploy` had no options. The command was `bench --scale full --baseline-s 60`.

[The first run](full-0.13.0-faults.json) was at 3611dfc8, with the seed 3924224, and used 276 core-hours. Bare pages had a p99 of 40 to 47 ms in their worst 10 s.

## The first run

**The move took 74 s, and 148 until every copy was verified.** No answer was wrong, and no call failed outside the power cut. The page p99 was 37 ms in the worst 10 s, and the ack ratio 1.71.

Control took twelve sound row nodes for slow, and [had them divide their shards](../split-builds.md). They copied the rest only after the cutover, while all other nodes had verified every copy within 85 s.

After a power cut of the east, reads failed for 42 s from the processes' start. A partition of 63 s failed no call, and the catch-up took 9.8 s.
