# With three gateways, the shipped nginx file repeated a read's 503 past the clients' timeout

## Found by

An independent test of the clients, by a model, as a lead.

## How it showed

With three stand-in gateways whose 503 takes 3.2 s, as for a session that a partition holds up, the caller had no answer after 10 s.

## Cause

After the first 503, nginx began further tries for 7 s, which left room for four waits in all.

## Fix

It begins them for 6 s, so the 503 arrives after 9.6 s with any number of gateways.
A shorter time would leave more slack, but nginx may pick the same cut-off gateway twice, and must then still reach a sound one.

## Test

The script `shipped_nginx_repeats_a_reads_503_past_the_clients_timeout`.
