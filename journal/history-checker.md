# Checking a history from the outside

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
Refusals in the first seconds after start-up are excused: they came before any move, from cold
processes, and the check is about the move.
