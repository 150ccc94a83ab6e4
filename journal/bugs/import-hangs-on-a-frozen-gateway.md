# `import` hung on a frozen gateway

## Found by

Two independent tests of release 0.4.0, each by a model: one of backups, and one of faults known from similar systems.

## How it showed

With one gateway stopped by a signal, an import waited for ever, although the other served. Loopback's large socket buffers had hidden it.

## Cause

`HttpURLConnection` has timeouts for connecting and reading, and none for writing.

## Fix

Every command's request with a body is sent on a virtual thread, with a deadline: the old timeout, and a second more for each 256 KB. Interrupting the thread closes the socket that it waits on.

Two other ways were considered and not built. `disconnect()` from a timer can wait for the blocked writer's lock under TLS. `java.net.http` has no timeout for a silent body, which `export` needs.

Cost: a request that uploads at under about 75 KB a second is given up and sent again. That [proved a bug](import-over-a-thin-link-saves-nothing.md).

## Test

`TransferTest.aGatewayThatReadsNothingIsLeftForAnother`. On 199fe28 it hangs until the test's limit.
