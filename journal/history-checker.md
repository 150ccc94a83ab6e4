# Checking a history from the outside

Current.

The promises speak of sets: an answer is a function of the events its state includes. A client never
sees that set, only pages and counter values, and some writes have no known outcome.

## Options

- Compare only at the end. It is exact, but blind to an entry that blinks or a counter that dips.
- Search for one order of all calls, as a linearizability checker does. The system is not
  linearizable, so this would need a model of its cuts, and the checker should not know the design.
  Not built.
- Bound each read on its own, and carry forward what it proves. Chosen. Each event is in, out or open,
  each part of an answer is a claim over a few events, and an open event is settled only when the
  other choice breaks a claim. It can miss a contradiction, but each one it finds is a proof.

The world is tiny on purpose. With 24 users nearly every read touches an event in flight, and all
actors share their ids, so posts tie on both time and id.

## The wrong guess

The first version took "acknowledged over 3 s ago" as a fact while it worked out what a read showed.
That kept few events open, and it passed against the model cluster. The first real run was on a
starved machine (load average about 120 on 32 cores), where some events crossed the link late. It
reported 271 steps backward, 13 reorderings, 5 torn snapshots and 3 wrong entries.

They were the checker's own. A counter of 22 that lacked a late event was read as having the late
one and lacking another, and the false conclusion then bound later reads. Now deadlines are checked
in a second pass that teaches nothing. The same history gives 345 stale reads and none of the 292.
It takes 24 s to check its 50,429 calls.

## What stays strict

A stale 200 in an event's home is a violation under any fault, since a gateway can always answer 503.
Refusals in the first 6 s after start-up were once excused, since cold processes made them. In the
eleven runs below no call failed in that time and none took a second, so the excuse is gone.

## An hour of faults

Earlier builds came first. Seeds 3 and 4 passed (34 faults, 155,469 answers). Seeds 1, 2, 5 and 6, on a
machine at a load average of 90 or more, broke promises that depend on time: writes got 429 with no
fault, reads took over 1 s, and in two of them events reached the other data center late.

These are all the later runs, each on 5 cores of a shared machine. Each hundred of seeds used a newer
build. Seeds from 301 on ran without the start-up excuse. None of the earlier symptoms came back. Both
the code and the load had changed, so the runs do not say which cured them, and a starved cluster can
still be late.

| seed | minutes | kinds | faults | store changes | answers | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | 5 | all | 25 | 930 | 113,489 | 0 |
| 102 | 5 | all | 26 | 970 | 113,642 | 0 |
| 103 | 5 | all | 27 | 772 | 114,886 | 0 |
| 104 | 5 | kill_group, freeze_group, wipe | 28 | 1,022 | 118,987 | 0 |
| 201 | 7 | all | 35 | 1,402 | 154,873 | 0 |
| 202 | 7 | all | 36 | 1,442 | 155,037 | 0 |
| 203 | 7 | all | 37 | 1,314 | 159,115 | 0 |
| 301 | 6.5 | all | 38 | 1,204 | 149,590 | 0 |
| 302 | 6.5 | all | 35 | 1,134 | 145,209 | 0 |
| 303 | 6.5 | kill, freeze, kill_group, freeze_group | 40 | 1,210 | 154,294 | 0 |
| 304 | 4.5 | wipe, old_disk, flip_bits, freeze | 26 | 934 | 111,403 | 0 |

Roles were drawn at random, and no earlier run had hit all row nodes or all gateways. From seed 201
on, each kind of fault takes every role before it repeats one.

## By hand

Ten of the simulation's [scenarios](../docs/internals/simulation.md#scenarios), all but the last two, also ran on real
processes, from a throwaway script with a model of its own. All gave the right answers. With the row
nodes frozen and 200,000 events behind, the slowest read took 61 ms.

Two ran twice. The rollback to a freed copy failed at first through the script's mistake: it looked for
the edited post at the top of a feed that had two newer ones. The resent batch passed, but its kill may
have come after the answer, so the second run froze the node before sending, and passed too.

The fault run cuts the link for 15 s at most. After a cut of a minute, with 358,000 likes and a whole
move during it, both sides had every like 0.7 s after `local heal` returned. No test had stopped the list
nodes after `finish`. It worked, and `FaultsIT` now does it.
