# The disk probe passed on the page cache

## Found by

A comparison of release 0.9.3 with public bug reports of other systems, by a model.

## How it showed

The storage of three row nodes failed reads and writes for 20 s, while their page caches worked. After 10 s, all three nodes erased all their copies. When only reads failed, none was erased.

A preloaded library failed the device's calls. On real loop devices, tried once each, XFS shut itself down and ext4 came through, so a local file system may seldom get this far.

## Cause

A failed read counts as damage [only while the disk can read a new file](brief-read-error-erases-row-copies.md). The probe wrote and read that file with direct I/O. But a direct call that fails is repeated through the page cache, which is how a file system without direct I/O is served. So the write filled a page of the cache, and the read found it there.

The probe also passed without a try if less than 1 MiB was free. Java reports no free space when it cannot ask the file system, as in an outage.

## Fix

The probe writes its page plainly, syncs it, has the kernel drop it from the cache, and reads it. That reaches the device on a file system with or without direct I/O. Nothing else counts as a working disk.

Reading `errno`, and falling back only where direct I/O is not supported, would have left the flaw on those file systems.

## Cost

On a disk with no room for one page, a bad sector is waited out for an hour before its copy is rebuilt.

## Test

`faults/stores/storage_outage_that_also_fails_writes_erases_row_copies.py`.
