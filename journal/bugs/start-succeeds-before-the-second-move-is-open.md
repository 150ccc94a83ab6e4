# `migrate start` succeeded before the second move was open

## Found by

An independent test of second moves, by a model.

## How it showed

Control's leader got the file of `reshard` late. `migrate start --wait` and `finish --wait` exited with 0, and the target stayed idle.

## Cause

Both commands acted on the finished shards of the earlier move, and never compared its row store with their own file.

## Fix

`start`, `cutover` and `finish` wait up to 10 s for control to open the move in their cluster file, and otherwise exit with 1 and the reason. A client file names no row store. So since 0.9.2 a gateway gives 503 to `start` while its own file has a move that control has yet to open.

## Test

`MigrationStatusTest.onlyAMoveThatIsOverAwaitsTheOpeningOfTheNext`, `AdminTest.aStartWaitsUntilControlHasOpenedTheMoveInTheGatewaysFile`, and `faults/reshard/start_succeeds_before_the_second_move_is_open.py`.
