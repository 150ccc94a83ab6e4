# A refill changed the state of a view

## Found by

Two independent tests of the optional views, by models.

## How it showed

A view that only the refilled side had was off afterwards, so its reads got 501. A view that did not fit the list nodes, and was still `building`, came back as `serving`. Both data centers then refused writes.

## Cause

A refill sets control's records aside. It took the list of views from the survivor, which knew only its own, and made each of them serve whatever its phase.

## Fix

Each side now records the other's views too, and the refilled side gets its own back. A view that it did not have follows the survivor's state. Only a view that had been built serves from the start, and any other is built beside the serving copies.
Control's records and checkpoint gain an optional last field for this. Reading the views from the refilled side's own folders would fail when the disks are lost. A view that was enabled after the two sides last met is not known to the survivor, and must be enabled again.

With only that, the second script failed once on busy cores: writes went on, but the view's replay had slowed the rebuild that the side's reads waited for.
A view's build now stands still while its node rebuilds a copy that is to serve.

## Test

`ViewScenariosTest.aBuildGivesWayToTheReplayThatReadsWaitFor`, `ViewScenariosTest.aRefillKeepsTheSidesOwnViewAndWaitsForNoneThatWasNotBuilt`, `faults/views/refill_turns_a_view_off.py` and `faults/views/refill_turns_an_unfit_view_on.py`.
