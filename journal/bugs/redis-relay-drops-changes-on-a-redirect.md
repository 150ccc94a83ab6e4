# The Redis relay deleted unsaved changes after a redirect

## Found by

An independent test of the system's guards, by a model.

## How it showed

While a proxy redirected calls to a maintenance page, the outbox emptied and Feedshift got none of those likes.

## Cause

`urllib` followed the redirect with a GET, and the relay took any 2xx for success.

## Fix

The relay follows no redirect. It deletes changes only when `saved` and `duplicates` add up to the events that it sent, and otherwise tries again. It costs nothing.

## Test

`RedisMoveIT.theRelayKeepsChangesThatAProxyAnswersByItself`, and the script `redis_relay_drops_changes_on_a_redirect`.
