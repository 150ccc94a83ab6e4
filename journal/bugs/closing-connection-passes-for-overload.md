# A connection that had just closed passed for overload

## Found by

`second_data_center_joins`, in CI. One write of 1,799 got 429 `(overloaded)`, in a run with a rolling restart and only four slow writers. Nothing was lost.

## Cause

A call is refused as overloaded while its channel is not writable. A closed channel is not writable either, and its owner hears of the close only in a later task. A call in between was refused as overloaded, which a gateway passes on as 429 and does not repeat.

The run's logs were not kept, so this comes from reading. The other sources of that refusal are full queues of a megabyte or more, which those writers cannot fill. Release 0.12.0 has the same code, and a write had failed in this script before.

## Fix

Only an open channel can be backed up. Such a call now fails as unreachable with the connection's other calls, and the gateway sends it to the next leader.

## Test

`ConnectionTest.oneThatHasJustClosedIsNotBackedUp` fails without the fix.
