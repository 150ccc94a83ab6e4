# `bench node` called right feeds wrong

## Found by

A model, while it measured what live events cost.

## How it showed

On the list node that holds only feeds, 312 of 406 checked feeds were reported as wrong, and the benchmark exited with code 1. The node's answers were right.

## Cause

With a quarter of a node's memory, that shard is short of room and writes [references](../references.md) in the place of some entries.
A gateway follows them. The benchmark's `PageReads` compared only the row's own entries with the model.

## Fix

`PageReads` merges in the posts that each reference stands for. Their authors' shards are on nodes that the benchmark does not run, so the model supplies them.
A reference with a wrong author or boundary therefore still counts as wrong.

Skipping rows that have references would have been shorter, but would have left three quarters of that node's feeds unchecked.

## Test

`PageReadsTest` plays a node whose rows refer to one author each. Without the fix, its right rows are called wrong. A reference that misses one post must still be noticed.
