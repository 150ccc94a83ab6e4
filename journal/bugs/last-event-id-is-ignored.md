# A standard EventSource's counters could fall

## Found by

An independent test of the public interfaces, by a model, from reading.

## How it showed

In the simulation, a watcher that named an event of the west in `Last-Event-ID` was given lower counters in the east during a partition.

## Cause

Each event's id is a session, but the gateway took it only from `Feedshift-Session`. A standard client sends it as `Last-Event-ID`.

## Fix

A watcher's `Last-Event-ID` is joined to its session.

## Cost

Such a client now gets 503 or 409 where a read with that session would, and the standard has it give up then.

## Test

`WatcherScenariosTest.aStandardClientsLastIdKeepsItsCountersFromFalling`.
