# With the archive down, one old event sent a batcher's other users abroad

## Found by

An independent test of the clients, by a model.

## How it showed

A batcher with `fallbacks` met an old like while the east's archive was down. The whole request was saved in the west, and 100 of 100 other authors missed their own posts in the east. Silent fallbacks held everyone for 10 s each.

## Cause

The batcher set the old event aside only after the fallbacks had refused the request too.

## Fix

The first refusal that needs the archive ends the request, and the batcher sets the oldest actors aside. Their own requests stay in the near data center too, since they may hold fresh events.

Letting only those requests go abroad was not taken. The first batcher sends each such event once more for its token, and the near side would refuse it again.

## Cost

A batcher's old event now fails after `retryFor` if the near archive stays down, where the other data center used to take it. `Session.save` still moves on to the fallbacks.

## Test

`BatcherOutageTest.itSendsNobodyToTheOtherDataCenter`, its twin in `batcher.test.js`, and the script `one_old_event_sends_a_batchers_other_users_abroad`.
