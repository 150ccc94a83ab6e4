# A refresh skipped a post for good after an unfollow

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes. A record of clients met it with no fault.

## How it showed

An author was unfollowed between two pages of a refresh, and followed again. No refresh ever showed their post.

## Cause

The first page's `top` marks the entries of the later pages as seen, and the app keeps it whatever those pages show.

## Fix

No later page can change that `top`, so the answer has to be an error. A home feed's `next` carries the reader's count of unfollows, from the same snapshot. A page gets 410 if that count has risen
and it passes over a marked, recent entry. A delete alone, or an unfollow that hides nothing, gives none. The history checker no longer excuses the missing post.

The checker at first allowed the 410 only if it had seen the refresh's first page. Seed 8530384 lost that page's data center, which voids the answer, so it now goes by the last first page that it knows.

Such a page gathers one more key. The count is in a field of cursor version 3 that release 0.4.0 ignores in a `next`.

## Test

`RefreshTest.aPostThatLeavesBetweenTwoPagesIsAnErrorOnlyIfItCanReturn` gets 200 on 199fe28. `faults/reads/refresh_skips_a_post_after_an_unfollow.py` passes.
