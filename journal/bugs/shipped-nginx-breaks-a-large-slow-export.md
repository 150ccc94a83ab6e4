# The shipped nginx file broke a large, slow export

## Found by

An independent test of the clients, by a model.

## How it showed

An export of 1.25 GB through `deploy/nginx.conf`, read at 2 MB/s, always ended as incomplete after 1.087 GB. The same export was whole without a proxy, and through HAProxy.

## Cause

nginx spools up to 1 GiB of an answer, and then takes nothing more until the reader has drained the spool. The gateway waits five minutes for one chunk, and hung up. The spool also put users' texts on the proxy's disk.

## Fix

Admin calls are not buffered, so an export goes at its reader's pace. nginx also waits for that reader as long as a gateway does, in place of its default of one minute.

A slow reader now keeps the gateway's export open for the whole transfer, as it does without a proxy.

## Test

`faults/proxies/shipped_proxies_serve_what_a_gateway_serves.py` has a case in which neither proxy may take an export far ahead of a paused reader. nginx fails it without the fix.
The script that found the bug takes seven minutes, so it was not kept. It ran once on the fix, and passed.
