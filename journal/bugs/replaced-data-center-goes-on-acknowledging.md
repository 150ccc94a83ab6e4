# The old machines of a replaced data center went on acknowledging

## Found by

An independent test of the operator's tools, by a model.

## How it showed

All machines of the west were replaced and refilled. The old ones came back, passed `/readyz`, and acknowledged 20 writes that no serving node ever got.

## Cause

The east turned them away in the handshake, and they took that for a cut link. They could not have taken it for more, since a new machine gets the same objection from a peer that lacks the new file.

## Fix

A node that is turned away may still make one call, `greet`, whose answer lists the machines that are out. A node that finds its own there records that, and exits with 2, also at every later start. I chose that over answering 503: a process that is gone cannot acknowledge by any path, and its folder is at rest for the next step.

Until they reach any other node, the old machines cannot be told from a data center in a partition. What they took is recovered by putting their log folders beside the new ones, under a name that the carry-over of a refill already reads. The runbook has the step.

## Test

`ReplacedMachineTest.aReplacedDataCenterStopsAndItsLastWritesAreRecovered`, in which the old gateways run on without the roster. `faults/refill/replaced_data_center_goes_on_acknowledging.py` passes.
