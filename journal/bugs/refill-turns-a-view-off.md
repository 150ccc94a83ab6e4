# A refill turned off a view that only the refilled side had

## Cause

A refill sets control's records aside, and took the list of views from the survivor, which knew only its own.

## Fix

Each side now records the other's views too, in the phase `OFF`, and a refill turns on every view in the survivor's list. No format changed.
Reading the views from the refilled side's own folders was the other option, but it would fail when the disks are lost. The record is made only once all nodes run 0.10.0, since control before 0.9.0 stops at a record that names a view.

## Test

`faults/refill_turns_a_view_off.py` passes.
