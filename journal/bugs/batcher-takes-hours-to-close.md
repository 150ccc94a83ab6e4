# A Java batcher took hours to close in a silent outage

## Found by

An independent test of the clients, by a model.

## How it showed

After eight times `retryFor`, 8,704 of 9,000 events had no outcome.

## Cause

Timeouts shrink requests to 16 KiB. The batcher took one request's worth of events at a time, and gave each a whole `retryFor`.

## Fix

It takes up to 10,000 events, as the TypeScript batcher does, and they fail together if no gateway answers. In both clients, a final answer now fails only the events of its own request, since it says nothing about those that were not sent. There is no cost.

## Test

`BatcherOutageTest`, and the script `batcher_takes_hours_to_close_in_a_silent_outage`.
