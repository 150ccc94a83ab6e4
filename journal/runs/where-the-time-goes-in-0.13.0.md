# Where the time goes in 0.13.0, at full scale

## The questions

These were written before the runs. [The runs of 0.12.0](where-the-time-goes-in-0.12.0.md) took 86 and 157 s, and their writes felt the fetch. One machine cannot show whether the cures hold where each node has a few cores, a network and a host of its own.

- Does the move take at most 70 s on the same 556 cores, and what holds it then?
- Do acknowledgements stay within 1.25 times their baseline, now that [chunks come from the idle log machines](../chunks-from-idle-machines.md)?
- Do pages stay under 30 ms in their worst 10 s, beside what bare messages take?
- What do a power cut and a minute's partition cost at the full rates?
