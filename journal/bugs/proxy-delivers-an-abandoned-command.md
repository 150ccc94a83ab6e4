# A command that a proxy had held took effect after a later one

Fixed as far as a gateway can know of the wait.

## Found by

A model, while it mended [the order of commands](paused-gateway-replays-old-start.md).

## How it showed

A proxy opened its connection to the gateway, held a plain `start`, and kept that connection open after its own client had left. The operator rolled back. The proxy went on, and the `start` got 202.

## Cause

A command without `after` was taken for as new as its last byte.

## Fix

A request counts as on its way since its head came, or since its connection was opened if it is the first on that. If that is over 2 s ago, it is recorded only after the command that was the last then, and otherwise gets 503.
This covers a proxy that stands still after it has connected, and a link that holds a request or its body.

A client that connects 2 s ahead can get a 503, if another command came meanwhile or its own is for the other data center. Its repeat succeeds.

No design covers a proxy that queues the whole request, and then delivers it on a new or reused connection that it keeps open. Take two runs: in one, `start` is sent, given up and delivered after a `rollback`.
In the other, the operator sends `rollback` and then `start`. The gateway gets the same bytes at the same times in both, and the specification says that the second must be recorded and get 202.
Only the sender can tell them apart, which is what `after` is for.

| weighed | why not |
| --- | --- |
| A redirect to a URL with `after`, which only a client that still waits would follow | A plain command must get 202, and `curl` follows none |
| The request's `Date`, or a proxy's `X-Request-Start` | Few send them, and it would compare two machines' clocks |
| Count a reused connection's idle time too | Any pooled client would get 503 after each command through another gateway |

## Test

`AbandonedCommandTest.oneThatAProxyHeldIsRefusedIfAnotherWasRecordedMeanwhile`, on real sockets. Without the fix both held commands get 202.
