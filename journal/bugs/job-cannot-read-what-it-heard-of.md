# A job heard of a post that it could not read

## Found by

An independent test of unusual uses, by a model.

## How it showed

The link was cut, and the near gateways restarted. Meanwhile a job heard of a review through a fallback. The same client then said that there was no such post, so an index would have dropped it for good.
The job's next call for the stream stayed near and failed, although the fallback could answer it.

## Cause

The clients dropped the session of the stream's answer. And a 503 for a position that this side lacks named no field, so the clients took it for a reason to stay near.

## Fix

A client keeps the session of each data center's latest page, and joins them to every read. Handing the session to the app instead would have left existing jobs wrong. A 409 drops them, so a loss is reported once.
The 503 names `after` or the session, and the clients then try the other side.

## Cost

The reads of a client that also reads the stream carry one more token, and wait in a partition for what the stream has seen. Of pages whose calls overlap, only the last three of each side count.

## Test

`FallbackTest.aStreamGoesWhereItsPositionIsAndLaterReadsIncludeWhatItHeard`, its twin in `streams.test.js`, and the field in `StreamScenariosTest`. The script is `job_hears_of_a_post_that_it_cannot_read`.
