# Behind nginx, a batcher did not recognize a down archive

## Found by

An independent test of the unreleased fixes for 0.9.3, by a model.

## How it showed

A batcher's request had one old event beside fresh ones while the archive was down. The fresh ones took over a second, where they otherwise take under 60 ms.

## Cause

[The fix for repeated writes](shipped-nginx-repeats-a-writes-503.md) turns the 503 of a partly saved write into 429. The clients looked for `needs_archive` only in a 503.

## Fix

Both clients look for it in a 429 too. A client of 0.9.2 behind the new nginx file keeps the delay.

## Test

`BatcherOutageTest.anEventThatNeedsTheArchiveHoldsUpOnlyItsOwnActor`, a case of `batcher.test.js`, and `faults/proxies/nginx_hides_a_down_archive_from_a_batcher.py`.
