# A list copy that failed its verification barred its sound spare too

## Found by

A model, with a link that garbles one text on its way to one list node.

## How it showed

That node fell silent just after the mismatch. The spare had agreed with all row copies, and the status called it live, but the shard's reads got 503 for as long as the node was away.

## Cause

A plan names a spare's node whenever it names any list copy. That is right for the holders, since a node may build its spare at any time. The same code also listed the barred copies.

## Fix

Both lists go by the spare's own bit, which the holders always have. It counts even while the node holds no copy, so a spare that differed stays barred through its replay.

## Tests

`TwoListCopiesTest`, and the script `barred_list_copy_bars_its_sound_spare`.
