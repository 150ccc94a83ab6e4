# One user's invalid events held up a whole Batcher

## Found by

An independent test of the Java client, import and certificates, by a model.

## How it showed

A phone whose clock was two days fast sent 5,000 likes. Another user's check-in behind them in the same `Batcher` was saved after 59 s, against 1 s with the right time.

## Cause

A 400 named only the first bad event. The batcher dropped that one and sent all the rest again, so N invalid events cost N requests of up to 10,000 events.

## Fix

A 400 lists in `also` the later events with the same fault, and the batcher drops them all at once. The parser reads on after a bad event to find them, and `FutureEvents` names all that the log does not know.
The client can make only a few dozen different faults, so that bounds the requests. The valid events keep their order, since a 400 saves nothing.

A fix in the client alone was weighed and not built. Smaller requests still need one for each invalid event, and setting an actor aside does not help when many actors have one each.

The cost: an invalid body is parsed to its end, as a valid one is, and its answer may grow by 50 KB. A gateway older than 0.6.1 sends no `also`, and is as slow as before.

## Test

`EventParserTest`, `RetryTest`, `BackupScenariosTest`, and `faults/clients/invalid_events_stall_a_batcher.py`.
