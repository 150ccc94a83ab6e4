# After a restore, a session was not told of its lost write

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

A session from before a restore got 200 without its post: at once if it had only written, and otherwise once the new log was as long as the old one.

## Cause

A session held positions, and nothing that named their history. A viewer's last write was left to the overlay, with no check that the log had it.

## Fix

A session names the data center that checked it last, by the half of its lineage that refills keep. Another cluster drops its positions and answers one read with 409.
A read whose overlay is empty waits for a cut that holds the session's last write, which also catches tokens of 0.4.0 while the log is shorter.

A new token version would have made gateways of 0.4.0 refuse reads, and drop sessions on writes, during an upgrade. So the name is in the upper half of a number that they cut to 32 bits.
A token grows by about ten characters. A read right after a write of only duplicates may wait for one cut.

Both data centers put back from copies of their disks keep their lineages. That [was fixed later](session-survives-old-disks-on-both-sides.md).

## Test

The simulation's `SessionsTest.aSessionFromBeforeARestoreIsToldOnceHoweverLongTheNewLogIs` gets 200 on 199fe28. `SessionHistoryTest` covers the empty overlay. `faults/sessions/session_survives_restore_untold.py` passes.
