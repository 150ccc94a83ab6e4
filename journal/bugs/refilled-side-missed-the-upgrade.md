Outdated: nodes now run only beside release 0.9.3 or later, and [one cluster version](../cluster-version.md) has replaced this check.

# A side that was refilled on 0.9.0 misread short texts

## Found by

An independent test of 0.9.1's fixes, by a model.

## How it showed

The west was abandoned, and the east was upgraded. The west was refilled while it still ran 0.9.0, and then gave 409 to exact repeats.

## Cause

A data center that is alone pads short texts once its own nodes can read that. Release 0.9.0 hashes the padding, and nothing kept it from copying the log.

## Fix

The source's log nodes ask the caller whether it reads short texts, before they let its refill begin. Leaving the padding out for it was no way, since the streams' checksums cover it.

The earlier command would then have waited for ever, after setting the logs aside. It prints a reason only for a source that does not serve. So control tells it just that, with the node and the remedy, while it is alone and a log node of the other side answers as 0.9.0.
Today's commands use another call, and get the true state. A single replaced node that is started on 0.9.0 is kept out only of clusters that began with 0.9.2.

## Test

`ShortTextsTest.aLogNodeOfAnEarlierReleaseCannotBeginARefill`, and the script `refilled_side_that_missed_the_upgrade_refuses_repeats`.
