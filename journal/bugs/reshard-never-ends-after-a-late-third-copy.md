# A second move never ended if the first move's third copy had been late

## Found by

An independent test of the operator's procedures, by a model, on real processes.

## How it showed

After a first move whose third copy followed the cutover, a second move stayed `verifying`. Only that third copy digested the source's cut.

## Cause

The third copy's verification excuses its siblings. The plan kept naming them as excused, also when it asked the source for the target's cut.

## Fix

A plan that asks for the other store's cut excuses no verified row copy.

## Cost

None.

## Test

`ThirdCopyTest.theCopiesThatItsVerificationWentWithoutTakePartInASecondMove`, and the script `reshard_never_ends_after_a_late_third_copy`.
