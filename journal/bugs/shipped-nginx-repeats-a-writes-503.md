# The shipped nginx file's repeat of a 503 took too long, and hid what was saved

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

With stand-in gateways, a 503 that takes 4 s reached the caller after 12 s, when the clients have left. And after a 503 with `saved`, six of ten new events were reported as duplicates.

## Cause

nginx checks no gateway, so it [repeats a 503](shipped-nginx-fails-calls-in-a-rolling-restart.md) to get past one that is cut off. It drops the body of the answer that it passes over.

## Fix

After a ready gateway's 503, a write is repeated only once, so a silent archive's refusal comes after 8 s. Two refusals of over 5 s each still outlast a client's attempt, which the client then repeats.

nginx decides by the status alone whether to drop a body, and passing every 503 on would fail writes beside a gateway that is cut off. So the file now sends `Feedshift-Repeats-503`, and a gateway that sees it answers a partly saved write with 429 and the same document.
Both statuses tell a caller to send the write again. If the repeat saves nothing more, it gets the 503. So the cost is one more attempt before a client turns to the other data center, or sets an old event aside.

A count in a header of the 503 was not taken, since nginx keeps no header of an answer that `proxy_next_upstream` passes over.

## Test

`WritePathTest.aPartlySavedWriteGets429BehindAProxyThatRepeats503`, and the scripts `shipped_nginx_repeats_a_slow_503_past_the_clients_timeout` and `shipped_nginx_counts_new_events_as_duplicates`.
The second had stand-in gateways with fixed answers, which could not show a gateway's part in the fix. It now makes the same check on a real cluster.
