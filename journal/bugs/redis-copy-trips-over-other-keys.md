Partly outdated: the copy now [looks at every key](../imports-drop-nothing.md#redis-and-pandas).

# The Redis copy made follows out of an app's other keys

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

The members of `following:1:requests` became follows of user 1. Any key that was not UTF-8 ended the copy with a traceback.

## Cause

A key was judged by its first part alone, and every key of the database was decoded.

## Fix

The scans match only the three prefixes, and each key must have its kind's whole shape. Any other stops the copy by name, until the operator lists it in `OTHER_KEYS`. Skipping it would let a script that was not fitted to the app lose rows with exit code 0.

## Test

`RedisMoveIT.aCopyNamesAKeyOfAnUnknownShape`, and the script `redis_copy_trips_over_the_apps_other_keys`.
