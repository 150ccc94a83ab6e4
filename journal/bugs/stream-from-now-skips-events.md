# A stream that began at `now` skipped events when its first call was repeated

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A job began as the manual did, with `after=now&wait=30`. Its gateway froze during that wait, and 20 likes were saved through another. The chain gave none of them and no error, in both clients.

## Cause

The clients and both shipped proxies repeat a call that fails. Every call was safe to repeat but this one, since a second `now` is a later place.

## Fix

The gateway answers `after=now` at once with the position, whatever `wait` says. So a job has its position before it waits, and a repeat can only move the start to a moment before the first answer. That mends every client and proxy, which a change in the two clients would not have done.

## Cost

A chain makes one more call. A program that sends `after=now` in every call, and ignores the position, now gets no events. It always missed those between its calls.

## Test

`StreamScenariosTest.nowGivesItsPositionAtOnceWhateverTheWait`, and the script `stream_from_now_skips_events_when_its_gateway_fails`.
Two tests had used `after=now` to get a waiting call: `StreamScenariosTest.aWaitEndsWithTheFirstEventThatMatches` and `shipped_nginx_cuts_off_quiet_streams`. Each now gets a position first, and then waits as long for the same event.
