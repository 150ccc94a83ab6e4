# A watcher gave less than its session had read

## Found by

An independent test of [the watchers' fixes](../watchers-as-reads.md), by a model.

## How it showed

The link was cut. The near gateway paused for one read of a session, which a fallback answered with 5 likes. That session's open watcher then gave 1, in both clients.

## Cause

The gateway checks a watcher's events only against the token with which its answer was opened. The clients opened it again only for an event that had arrived before the session's last call.

## Fix

They open it again for the first event after any call of the session.
Doing so only after a call to the other data center would have been cheaper. But an event could then still lack a write of a session with no viewer, or be overtaken by a read at another gateway.

## Cost

Up to one new connection for each watcher and each call of its session, and at most one for each event.

## Test

`WatchTest.anEventOfAnAnswerFromBeforeTheSessionsLastCallIsReadAgain`, its twin in `watch.test.js`, and the script `watcher_gives_less_than_its_session_has_read`.
