# A lone member kept the mark of a stop that had ended

## Found by

A sweep of the simulation's overlapping procedures.

## How it showed

A stop ended while one log replica had no peers. They came back, one on its newest disk and one on an empty one, and stayed out for ever with "its data center has stopped".

## Cause

A replica looked at its mark only on a Raft message from a group with a leader.

## Fix

It also does so before it answers a survey.

## Test

`LateOldDiskTest.aMemberThatIsAloneWhenTheStopEndsKeepsNobodyOut`.
