# Marks of vanished posts made a quiet feed's refreshes repeat

## Found by

An independent test of the read path, by a model.

## How it showed

After 1,000 posts that were dated ahead had been shown and deleted, eight refreshes showed four new posts twenty times.

## Cause

A `top` took over every mark of the one before, and kept the newest 1,000. The marks of the deleted posts so shut out those of the feed's entries.

## Fix

The feed's entries are marked first. Old marks get only the room that is left, those furthest ahead last, and never make a `top` count as full. It costs nothing.

## Test

`RefreshTest.marksOfPostsThatAreGoneMakeRoomForOthers`, and the script `vanished_posts_dated_ahead_make_refreshes_repeat`.
