# An empty page was sent with no body

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A viewer with seven large edits of their own read an empty page. It had a `Content-Length`, and no body came.

## Cause

The viewer's posts made the page count as large, and a large page's stream wrote nothing unless it had entries.

## Fix

A page with no entries is never large.

## Test

`ReadLimitsTest.anEmptyPageHasItsBodyHoweverLargeTheViewersWritesAre` fails on 199fe28. `faults/reads/empty_page_has_no_body.py` passes.
