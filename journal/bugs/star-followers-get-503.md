# Followers of 300 stars got 503 from an idle cluster

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

32 such users opened the app together, and many were refused.

## Cause

A read of over 256 rows was a long read, and shared 16 places with reads that take a hundred times as long.

## Fix

Reads within eight times the usual budget have a queue of their own, with 128 places. Long reads can therefore take two cores of a store node, where they took one.

## Test

`LongReadsTest.manyFollowersOfManyStarsAreServedTogether` fails without the fix. `faults/stores/star_followers_get_503.py` passes.
