# A view serves before the other side's nodes know views

## Found by

A model, which compared the docs with the promises.

## How it shows

`views enable` asks only its own side's log and control nodes. The view then serves although a node of the other side runs a release before 0.9.0, where its reads should get 501. No wrong answer is known to follow.

## Why it is open

To ask the other side's nodes as well would either refuse the command whenever one of them is away, or pass an old node that is silent. It would also miss a view that the cluster file turns on.
The fix is a record in each side's control that all of its nodes know views, with rules for a side that is abandoned or has yet to join. That was not built.

## Test

`ViewScenariosTest.noViewServesWhileTheOtherSideHasANodeOfAnEarlierRelease` is expected to fail.
