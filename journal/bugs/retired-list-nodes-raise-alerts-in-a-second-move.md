# Retired list nodes raised alerts in a second move

## Found by

A model, when it ran the shipped alert rules against a cluster of 0.9.3.

## How it showed

List nodes may be stopped for good after `finish`. Once `reshard` had opened a second move, `FeedshiftNodeDown` fired for each of them, until that move was finished.

## Cause

The rule excused a list node while all shards were `finished`, and in a second move that metric counts the target's shards.

## Fix

Control says directly whether the list store is needed, in `feedshift_control_list_needed`, and the rule goes by that.

## Test

`faults/reshard/stopped_list_nodes_raise_alerts_in_a_second_move.py`.
