# A replacement never joined past its leader's bad sector

## Found by

An independent test of the log, the mirror and refills in release 0.4.0, by a model. That such a sector was never rewritten was a known limit.

## How it showed

An emptied node stayed out, though the third member was sound.

## Cause

A read error started no repair, and a joining replica asked only the leader.

## Fix

A segment gives zeros for the sectors that it cannot read, so the checksums fail and the usual repair writes a peer's records over them. If no sector of a read is good, it still throws: the whole disk may be away, and its log must not be cut.
A sector that stays unreadable is named, and repairs rest for 30 s.

A joining replica takes committed entries from the third member when its source refuses.

## Test

`DiskFaultsTest.anUnreadableSectorIsWrittenAgain` and `anEmptyMemberCopiesFromTheThirdWhatTheLeaderCannotRead`. Both fail on 199fe28. The simulated disk now replaces a bad sector that is written over. `faults/replicas/replacement_never_joins_past_leaders_bad_sector.py` passes.
