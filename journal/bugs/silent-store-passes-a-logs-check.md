# A store that did not answer passed a starting log's check

## Found by

An independent test of restores, by a model. [The fix of 0.9.1](stores-answer-from-another-history.md) left this part.

## How it showed

All log replicas started on other disks, and the stores did not answer their call to compare. The replicas were ready after 300 ms, before control had begun the era in which copies must prove their history. Until then a read could show the other history.

## Cause

`CopyCheck` counted a timeout or a refusal as an answer.

## Fix

It cannot wait for every store, since list nodes may be stopped for good. So a check with a gap now lasts until a peer says that the group has kept running, or control has recorded the new era.
Gateways hear of the era with the visible cut. The cost is one call to a peer or to control before such a replica is ready. No format changed.

## Test

`ChangedLogTest.aLogWhoseStoresAreSilentIsNotReadyBeforeItsNewEra`. There is no script.

The new timing made `PlantedBugsTest.aPositionSavedApartFromItsData` stop at seed 9, which passes without the plant. That plant also strips a copy's checksums, so the copy kept a fork, and the run failed with another message.
The test now goes on past such a run, and still needs one that fails for the misplaced position.

The first form of this fix stopped upgrades from 0.6.0 and earlier, which `UpgradeIT` showed. It took such a peer's refusal for one of another kind, and so waited for an era that never began. A replica now asks for the peer's release.
