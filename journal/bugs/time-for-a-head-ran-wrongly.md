# The time for a request's head ran wrongly

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

An unfinished head behind a pipelined read stayed open past its 10 s. A stray line end closed an idle connection after them.

## Cause

An answer always started the idle time, and any undecoded byte counted as the start of a head.

## Fix

An answer starts the time for a head if one has begun, and line ends begin none.

## Test

`SlowClientsTest.theTimeForAHeadRunsBehindAnAnswerButNotForABlankLine` fails on 199fe28.
