# The clients counted new events as duplicates

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

For 800,000 new posts, the receipts said 48,223 duplicates.

## Cause

Both clients dropped the `saved` of a 429 or 503, and the repeat counted those events as duplicates.

## Fix

A call adds up the `saved` of its refused attempts, and moves that many from `duplicates` to `saved`, also if its requests have shrunk since. What an attempt with no answer had saved cannot be known, and still counts as duplicates. It costs nothing.

## Test

One case each in `RetryTest` and `transport.test.js`, and the script `clients_count_new_events_as_duplicates`.
