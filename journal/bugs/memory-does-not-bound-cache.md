# `memory=` in the hosts file did not bound the cache

## Found by

The list of known limits of 0.4.0.

## How it showed

A node that was planned with `memory=1` took a cache limit of many GiB on a larger machine.

## Cause

`deploy` sized only the heap by that figure. The node sized its cache by the machine that it found.

## Fix

For a line that gives `memory`, `deploy` and `nodes add` write a `cache_mb` that fits in it. Existing cluster files stay as they are.

## Test

`SmallNodesTest.theMemoryThatAHostsLineGivesBoundsItsNodesCache` fails on 0.4.0. `faults/operations/memory_does_not_bound_cache.py` passes.
