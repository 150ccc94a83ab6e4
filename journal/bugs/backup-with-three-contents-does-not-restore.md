# A backup with three contents of one identity did not restore whole

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

One side restores a pair of rivals in a partition, and the other accepts a third content. All three count, and are exported. An import into a new cluster refused one, so a counter was 2 where it had been 3. A refill that carried such an event over stopped for an operator.

## Cause

`IdentityMatches.canBeRestored` allowed two rivals, on the reasoning that each data center accepts one. Restores and refills both break that.

## Fix

The restore call now saves up to 16 contents of an identity. A limit of three would only have moved the bug to the next restore, and [no limit at all](many-contents-of-one-post-stall-both-sides.md) was worse. Ordinary writes still get 409. The post directory already ranks any number of siblings.

The same kind of fault was in `import`: it held at most 32 MiB of rivals, and reported the rest as conflicts. They now wait in a temporary file, and are settled in rounds.

Three tests asserted that a third content is refused, and so asserted the bug: `MirrorTest` (twice), `OldIdentitiesTest` and `BackupIT`. They now assert that it is saved once, and that an ordinary write of a further content still conflicts.

Cost: the admin's restore call no longer catches a third content that is sent by mistake. `rivals=false` catches all of them.

## Test

`MirrorTest.aRestoreSavesEveryContentAndBothSidesCountEachOnce`, `BackupScenariosTest.threePostsOfOneIdentityAllCountAndBothStoresShowTheSameOne` and `TransferTest.anyAmountOfRivalsIsRestoredInOneRun`. Each fails on 199fe28 with a conflict.
