# A side that lost nothing gives its readers 409 (open)

## Found by

An independent test of the sessions, by a model.

## How it showed

Apps wrote only in the east. The west's disks were put back, and it mirrored all the east's events again. Sessions that had read in the west got 409, on both sides.

## Cause

From reading the code: for a mirrored stream, an era keeps only what its old cut held. A session with the west's stamp beyond that counts as having lost events, though their home still has them.

## Fix

None was built, since the one design that was worked out can miss a loss. The west's new era could keep the east's streams whole, if the east has begun no era since the copy.
But the east's disks may go back too, before the west has mirrored those events again. Then no list would tell the session. A needless 409 costs only a resend.

## Test

`faults/quiet_side_put_back_gives_a_needless_409.py`, which fails.
