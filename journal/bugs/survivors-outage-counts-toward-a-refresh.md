# A survivor's own outage counted toward a refresh's two minutes

## Found by

The model that wrote [the fix before it](busy-chain-misses-the-posts-that-abandon-shows.md), by reading. A simulation then showed it.

## How it showed

Over five minutes after `abandon`, the survivor was down for three minutes. A post that the outage had held up was never shown to a chain, and no 410 came.

## Cause

One clock counted both the survivor's outages and the absence of the other side. Once a `top` stopped allowing for the absence, it stopped allowing for both.

## Fix

A second clock runs whenever the survivor has all its own events, and such a `top` goes by that one. Control keeps both, so they outlast restarts. The times in `complete_at` and its file gained an optional last field, which is written only while a side is abandoned.

## Test

`SurvivorTest.aLaterOutageOfItsOwnDoesNotCountTowardARefreshsTwoMinutes`.
