# A refill saves a content that got 409

This bug is open.

## Found by

An independent test of leads to lost data in release 0.4.0, by a model, from reading the code. The script came later.

## How it showed

A leader wrote a like that its peers could not save, and died. The identity was then saved with another content, and the first got 409. After a refill with the dead leader's disk, both counted.

## Cause

A refill sends every entry of an old log as a restore, which takes further contents of an identity. It must include the entries that are not known to be committed, since the last acknowledged one is always such an entry.

## Fix

None was built. Sending those entries as ordinary writes would lose an acknowledged event whose rival the other data center has.
The replicas could compare the terms of their old logs, and pass over an entry that a later term has replaced. But a side that went back to old disks replaces acknowledged entries in the same way.

## Test

`faults/refill_saves_a_content_that_got_409.py` fails.
