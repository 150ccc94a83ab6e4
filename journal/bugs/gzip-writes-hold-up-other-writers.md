# One client's gzip bodies left others' writes unanswered

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

After 1,000 writes of 8.7 KB that inflate to 8 MB, another user's review of 21 KB got no answer in 10 s.

## Cause

Every gzip body and every body over 16 KiB waited in the workers' one queue, with no deadline.

## Fix

`BodyParser` gives the workers two bodies for each loop, the smallest first, and answers 429 after 3 s. A gzip trailer can lie, so a body is inflated up to an allowance, which starts at 16 KiB on the loop
and grows eightfold with each turn. That repeats up to about as much inflating as the body takes, for one just over an allowance.

## Test

In `HeavyWritersTest` on 199fe28, the review is answered after the heavy writes. `faults/overload/gzip_writes_hold_up_other_writers.py` passes.
