# The cache ignored a parent cgroup's limit

## Found by

The list of known limits of 0.4.0.

## How it showed

Under a limit of 1 GiB on a systemd slice, or as `memory.high`, a node sized its cache by the whole machine.

## Cause

With cgroup v2, Java reads only the `memory.max` of the process's own group.

## Fix

The node takes the lowest `memory.max` and `memory.high` from its group up to the top of the mount. Both bound the cache. Only `memory.max` can make it refuse to start.

## Test

`CgroupMemoryTest` covers the new reader, which 0.4.0 lacks. `faults/operations/cache_ignores_slice_limit.py` fails on 0.4.0, and passes.
