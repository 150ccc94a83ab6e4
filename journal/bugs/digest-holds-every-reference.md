# A digest held all its references on the heap

## Found by

An independent test of the stores, by a model. It was a lead from reading the code.

## How it showed

No node was seen to end of it. A digest kept about 240 bytes for each distinct reference, with no bound, and rebuilt list copies can now have many more references.

## Cause

`Sums` collected the references of a whole shard before it asked the log for any.

## Fix

Past an eighth of the heap they are sorted in a scratch file, and resolved in batches. The digest is the same.

## Test

`DigestMemoryTest` compares a digest in a workspace of 32 KiB with one in memory, and bounds each batch. It uses the new interface, so it cannot run on 0.4.0.
