# Follows of accounts that were taken down stopped all reads

## Found by

An independent test of what reads answer, by a model.

## How it showed

One write followed 250 accounts, each with 1,030 hidden posts. No cut became visible for 15 s, and all pages of both data centers got 503. With 600 accounts it had not ended after 120 s.

## Cause

For a new follower, the log passed up to 1,028 posts of each author that are not shown, and looked each hidden one up twice. Only listed posts counted against the call's budget. The call outlasted its timeout, and was repeated while it still ran. An unmute or an unblock makes the same call.

## Fix

Passed posts and look-ups count against one budget for the whole call, of which each author is sure of a part. Most takedowns need no look-up, and a repeat joins the running call. See [the design](../bounded-calls-to-the-log.md).

## Cost

An author with many deleted or hidden posts on top is sooner left to a reference, which costs the follower's page a round trip. The post directory keeps up to three more records for a post with several takedowns.

## Test

`LopsidedHistoriesTest`, whose call "a follow" grew with the history, and the script `follows_of_taken_down_accounts_stop_all_reads`.
