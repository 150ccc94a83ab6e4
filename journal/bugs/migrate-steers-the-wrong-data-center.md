# A command steered the wrong data center

## Found by

An independent test with other people's proxies, by a model.

## How it showed

The west's nginx had the east's gateways as backups. With the west's gateways down, `migrate rollback --dc west --wait` rolled the east back, printed `west: 4 idle` and exited with 0.
The same happened with no outage when one nginx served the west under `/west/`.

## Cause

Commands trusted that a URL leads to the data center under which it is listed, and `URI.resolve` dropped the URL's path. That held for every `migrate` step, for `import` and `export`, and for `bench`.

## Fix

The command's `Gateways` now takes a data center, so no call can be made without one. It names it twice and checks it twice, since each way fails somewhere:

| way | covers | fails when |
| --- | --- | --- |
| `?dc=` on admin calls, which a gateway relays | gateways of every release | a proxy drops the query. `POST /v1/events` has no such parameter, and earlier gateways would refuse it |
| the request header `Feedshift-Dc`, which gets 421 on the other side | every call, before it does anything | the gateway is of 0.6.1, or a proxy drops the header |
| the same header in every answer | a proxy that drops both of the above | the gateway is of 0.6.1 |
| the `dc` in a status or a plan | that case too. A step reads the status before it is sent | |

A wrong answer counts as none, so the next URL is tried, and the exit code is 3. The live page and `bench` name and check the data center in the same ways, and `chaos` and `bench peers` send the header.

We could have refused every call that reaches the other side. Relaying is kept for the move's commands, since a rollback is most needed when something is broken.

`nodes`, `refill` and `vouch` call the nodes' own ports, whose handshake already names the node that is meant. `tokens` and `tls` only edit files.

## What is left

A gateway of 0.6.1 takes an import that is meant for the other side. The events are saved, with that gateway's side as their home.

## Test

`WrongDataCenterTest` and `DcHeaderTest`. `faults/move/migrate_steers_the_wrong_data_center.py` tries five proxies on real processes.
