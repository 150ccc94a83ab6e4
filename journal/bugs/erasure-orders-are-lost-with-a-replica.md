# The orders of erasure were lost with a replica's folder

## Found by

An independent test of pairs of procedures, by a model. An independent test of erasure found the case of the emptied node.

## How it showed

An acknowledged purge became `none` when all seats moved, or when its side was refilled. After a log node was emptied, exports had purged texts again.

## Cause

The purge's number and the horizon were only in each replica's folder, and only a gateway's round passed them on, up to 20 minutes later.

## Fix

A replica that begins to serve in its seat asks its peers for their orders, by the new call 235, and answers no export before it has tried (`OrdersRecovery`). After a refill or a join it also takes the last purge of its old logs and of the other side, and the other side's horizon. That purge then covers all that the new log has. So a refill or a join after any purge costs one more purge on that side.

## Test

`theOrdersMoveWithTheSeats` and `anOrderOutlivesARefill` in `ErasureProceduresTest`. The scripts are `faults/erasure/moved_seats_drop_an_acknowledged_purge.py`, `faults/erasure/refill_drops_an_acknowledged_purge.py` and `faults/erasure/emptied_log_node_exports_purged_short_texts.py`.
