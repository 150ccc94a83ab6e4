# `nodes list` called a log node drained while it had seats

## Found by

A reading during an independent test of pairs of procedures, by a model.

## How it showed

With no log node of a side answering, an added node that was being drained was shown as `log drained`. The runbook then says to stop it for good.

## Cause

Only log nodes report the moves of seats. Without a report, the command went by the founders' placement, in which an added node has none.

## Fix

It says `log draining` unless a log node of that side has reported. That costs nothing.

## Test

`InventoryTest`. There is no script.
