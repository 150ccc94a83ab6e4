# An unfollow frees nothing in a full list store

## Found by

A model's reading of the stores, as a lead that had not been run.

## How it showed

In `LastPagesTest`, a feed of 2.6 MB stayed as large after an unfollow had voided all of it. Those bytes count as live, so writes were refused too early. It was not tried on real processes.

## Cause

The compactor joined a feed with a new marker once. It passed over one that was longer than the free pages, although the result might be tiny, and forgot one whose join found the pages full of garbage.
A marker counts as one void entry, so no sweep came back to either.

## Fix

It now tries such a feed whatever its length, and tries again while there is garbage to wait for. A feed whose remaining entries alone exceed the free pages still waits for the next sweep.

## Test

The two cases of `LastPagesTest` about an unfollow. Both fail on 0.5.0.
