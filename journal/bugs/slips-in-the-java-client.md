# Four slips in the Java client

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

It dropped the path of a gateway's URL, and took a proxy's 404 for a missing post. A `retryFor` of for ever made every call throw. So did a cookie with a line end, also for writes.

## Cause

A path was resolved from the root. Only the status was looked at. Durations were turned into nanoseconds. The JDK refuses such a header before it is sent.

## Fix

The URL's path is kept. A post is absent only if a gateway says so. Durations are compared as such. A cookie that cannot be a header is sent as a damaged session.

## Test

Three tests of the client's `SessionsTest` fail on 199fe28.
