# A removed token went on exporting

## Found by

An independent test of the operator's tools, by a model.

## How it showed

The holder of a `read` token had begun an export. After `tokens remove`, new calls got 401, but the open export still gave all 3,000 texts 15 s later. `purge --wait` exited with 1, since it waited for that export.

## Cause

The stream and the watchers asked whether their token was still accepted. An export never did. `tokens retire` had the same gap.

## Fix

All three long answers get the same check. An export asks it every 100 ms on a timer, and not only before each chunk, since a client that had stopped reading would still have held up a purge for five minutes. The export breaks off, so it cannot pass for a whole one.

## Cost

An export that began with a token of before a rotation must be run again if `tokens retire` comes before its end.

## Test

`OpenExportTest.itBreaksOffOnceItsTokenIsRemovedThoughNobodyReads`, and the script `removed_token_goes_on_exporting`.
