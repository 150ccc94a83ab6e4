# A node that returned from another computer formed a second majority

## Found by

The exhaustive search of `RestartModel`, before release 0.12.0.

## How it showed

A node crashed, and started on a second computer with the same address, where it answered the replacement of a running peer. It returned to the first computer with its old disk and cluster file, and joined the replaced machine. The two acknowledged writes that the cluster lacked.

## Cause

A receipt lasted for ever, and a replaced machine never hears of the start that should end it.

## Fix

Receipts lapse after a minute, and a replacement beside a member without a proof outlasts that. See [receipts that lapse](../lapsing-receipts.md).

## Cost

A process that is down for over a minute needs both peers. A replacement waits until a rebooted peer has run for 63 s.

## Test

`RestartModelTest`, `ReplacedMachineTest.aNodeThatReturnsFromAnotherComputerDoesNotJoinTheReplacedMachine` and `faults/replicas/node_returns_from_another_computer_to_a_replaced_machine.py`.
