# One oversized event failed a batcher's other events

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

After one text of 9 MB, a thousand valid events of other users failed with 413, and were never sent.

## Cause

A 413 names no position, so the batcher failed its whole batch, although the request had held one event.

## Fix

In both clients, a final 413 has the position of the one event that was sent. An event of over 1 MiB, which cannot be valid, gets that 413 without being sent, since its upload could also time out or be cut off until the whole batch fails. Such an event of up to 8 MiB used to get 400.

## Test

Two cases each in `RetryTest` and `transport.test.js`, and the script `oversized_event_fails_a_batchers_other_events`.
