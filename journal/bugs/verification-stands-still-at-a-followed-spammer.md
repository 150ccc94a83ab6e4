# No verification ended once a followed spammer was taken down

## Found by

An independent test of data with unusual shapes, by a model.

## How it showed

An account with 200 followers had its 200,000 posts hidden. `migrate verify --wait` then verified no shard in 120 s.

## Cause

Each copy of each shard with a follower asked the log for the sum of the account's posts. Each call walked all of them, with two seeks for each hidden one, outlasted its timeout and was repeated.

## Fix

A sum goes on in steps, and its repeats join it. The caller stays with a replica that says it is still working. Sums of stretches of about 1,024 posts are shared among all calls for one cut, whatever their boundaries. See [the design](../bounded-calls-to-the-log.md).

## Cost

Those sums take up to 1/128 of a log node's heap.

## Test

`LopsidedHistoriesTest`, whose call "a verification" grew with the history, `PostDirectoryTest`, `LogClientTest.aLongSumStaysWithTheReplicaThatWorksOnIt`, and the script `verification_stands_still_at_a_followed_spammer`.
