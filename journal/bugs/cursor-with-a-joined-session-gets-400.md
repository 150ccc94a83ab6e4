# A cursor that held a joined session got 400

## Found by

The simulation, with seed 1000000000048 at commit 5201cf1f. It has not been shown on real processes, or tried on an earlier release.

## How it showed

Some seconds after a second data center had joined, the second page of a refresh got 400, with "cursor is not one that this cluster gave out". The app had sent the cursor back unchanged.

## Cause

A refresh's `next` holds the session of its page. That session is two tokens, joined by a dot, if the page's cut and the viewer's own writes cannot share a stamp. The header was read as joined tokens, but the cursor's copy as a single one.

## Fix

A cursor's session is read in parts too, and the page waits for each. The seed passes with this change alone.

## Test

`JoinedSessionsTest.soDoesAPageWhoseCursorHoldsJoinedSessions`.
