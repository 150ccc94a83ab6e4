# `chaos` forbids the reload of a busy feed

This bug was in the checker.

## Found by

Two runs of `chaos` at 8ff1d4c on four cores, with seeds 1799408396 and 1469725491. Refreshes got a 410, "a data center was behind for too long", 35 s after a
restart of all nodes and near a refill's end.

## Cause

Time in which a side is behind does not count toward a refresh's two minutes. If a `top` cannot mark all that this makes recent, the chain is told to reload once the side
has caught up, as [api.md](../../docs/api.md#refreshing) says. The fault run has 24 users, so its home feeds pass the 1,000 marks within about a minute, and from then on
a few seconds behind are enough. The checker knew only the other 410, that of an unfollow between two pages.

It is rare because a chain must get its `top` while the side is behind, and still be open afterwards. Four runs of `chaos`, with those two seeds and two others, did not meet it, and the first
histories were not kept. So the cause is shown only in the simulation: with 400 calls a second for 60 s, the fourth partition of 7 s gave one such answer. That run takes 80 s and
depends on its seed, so it is no test.

## Options

| option | verdict |
| --- | --- |
| allow any 410 near a fault | It would hide a gateway that tells quiet feeds to reload |
| let a feed that is too busy by the clock anyway repeat its entries, and spare it the reload | It helps only feeds of over 6 posts a second, for which the docs advise against refreshes. After a long partition each refresh would read all of it again |
| **allow the documented case alone** | Chosen |

## Fix

A refresh's first page may get 410 only if a fault that parts the sides is still recent, and the feed may have had 1,000 posts in three minutes plus the time behind.
After the loss of a side, all of the feed's posts count. An independent check, by a model, found that this allows only the documented case.

## Test

`CheckerTest.aRefreshIsToldToReloadOnlyIfItsFeedOutgrewATopWhileASideWasBehind` has three allowed cases and four that must be reported.
