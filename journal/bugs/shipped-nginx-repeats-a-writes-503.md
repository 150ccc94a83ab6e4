# The shipped nginx file's repeat of a 503 took too long, and hides what was saved

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

With stand-in gateways, a 503 that takes 4 s reached the caller after 12 s, when the clients have left. And after a 503 with `saved`, six of ten new events were reported as duplicates.

## Cause

nginx checks no gateway, so it [repeats a 503](shipped-nginx-fails-calls-in-a-rolling-restart.md) to get past one that is cut off. It drops the body of the answer that it passes over.

## Fix

This is partly fixed. After a ready gateway's 503, a write is repeated only once, so a silent archive's refusal comes after 8 s. Two refusals of over 5 s each still outlast a client's attempt, which the client then repeats.

The wrong count is open. Every event is saved once, and `saved` plus `duplicates` is right. nginx decides by the status alone whether to drop a body, and passing every 503 on would fail writes beside a gateway that is cut off. An untried fix has the gateway put the count in a header, which nginx could pass on.

## Test

The scripts `shipped_nginx_repeats_a_slow_503_past_the_clients_timeout` and `shipped_nginx_counts_new_events_as_duplicates`. The second is expected to fail.
