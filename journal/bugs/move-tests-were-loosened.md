# Tests of the move had been loosened

## Found by

An independent test of the move, by a model, from the history of the tests.

## How it showed

Release 0.4.0 widened two bounds and deleted one case, while what they tested remained.

## Cause

The trial with shadow reads added 7.75 s under the tests' heavy load, and the bounds were widened to cover it. That left room for other delays too.

## Fix

The tests stay, and each has a strict one beside it, under a load whose trial is short.

| loosened or deleted | now |
| --- | --- |
| a dead row node: first cutover in 4 s, all in 3.5 s more | without traffic, all cut over in 4 s. Under light traffic they are ready in 4 s, and moved in 3.5 s more |
| a slow replay: 10 s, which became 12.5 s | 10 s under light traffic |
| slowness beside a dead node, deleted | it only holds the cutovers while it lasts, and stops them if it stays. A dead node is no longer an excuse for slowness, since the trial measures each node by itself |

The cases of waves and of the warning `disk is tight` went with those features.

## Test

`MoveTest`, `ParticipantsTest` and `TrialTest`. They guard bounds that held, so they do not fail on 199fe28.
