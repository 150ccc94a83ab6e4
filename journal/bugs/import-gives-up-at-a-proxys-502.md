# `import` gave up at a proxy's 502

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A gateway restarted behind a proxy whose error page is JSON, and the import ended at once.

## Cause

The commands took 502 and 504 as final. An HTML page was retried only because it could not be parsed.

## Fix

Every command treats those two like a broken connection, whatever their body. It costs nothing.

## Test

`TransferTest.anImportOutlastsAProxyThatReachesNoGateway`, and the script `import_gives_up_at_a_proxys_502`.
