# A restart loses what a backfill has fetched

## Found by

The known issues of 0.4.0.

## How it showed

A paused backfill stood at 31%, and at 0% after its row nodes had restarted in turn. A write that met a full disk lost the fetch in the same way, and so did a serving copy's replay, which cancels a backfill.

## Cause

A replay keeps its changes in memory and scratch files until it has them all, so that it writes each row once. Neither outlived the step.

## Fix

A row replay's spool now lies in a folder of its own. Every 10 s, and at a pause, the step writes out what is in memory, syncs the files and replaces a manifest.
The next step for those copies compares the manifest's checksums with the log, reads every block against its checksum, and goes on. What fails either check is fetched again.
A shard's changes stay until its copy is built and on disk, and after a failed write the replay waits two minutes for space before it uses them up.

Building what is there at each save was not tried: it writes every row many times. Nor was a journal of the chunks beside the spool, which doubles the fetch's disk.
In the first version a replay that had failed turned live if the log was short, and passed its saved changes by.

It costs a fetch of over 10 s one write and one read of what it used to keep in memory, and every large fetch about 22 bytes on disk for each post. The fetch stands still during a save, for a twentieth of its time at most.

A restart still loses the fetch since the last save, and the changes of a shard that was being built on a disk too tight to keep them. The log and the copies that serve still get the space when they need it.

## Test

`SavedFetchTest` cuts the power in the fetch, in the build and in a pause, fills the disk, and damages each kind of file. Each case fails on 0.5.0, and each move ends in a verification.
`faults/move/restart_forgets_backfill_fetch.py` passes.
