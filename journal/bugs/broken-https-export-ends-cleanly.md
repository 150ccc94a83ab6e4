# A broken export ended cleanly under HTTPS and HTTP/1.0

## Found by

An independent test of clients and connectors, by a model.

## How it showed

`curl --http1.0` exited with 0 and had 152 of 1,500 lines.

## Cause

The gateway closed the connection through TLS, whose goodbye marks a whole body.

## Fix

It drops the connection with no goodbye.

## Test

`HttpsTest.aBrokenExportIsNot` fails on 199fe28.
