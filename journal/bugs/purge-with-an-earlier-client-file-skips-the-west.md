# A purge with a client file from before a join skipped the west

## Found by

An independent test of pairs of procedures, by a model.

## How it showed

`purge --wait` exited with 0 and spoke for the whole cluster, while all of the west's logs kept the text. `views enable` left the west out in the same way.

## Cause

Both commands took an empty `west_gateways` to mean that the cluster has no west.

## Fix

They ask `Target.dcs`, which asks the cluster when a client file names no western gateway. If there is a west, the command does nothing and says what the file lacks. `GET /v1/admin/nodes` gained `dcs` for that. Always demanding `--dc east` would have broken such a file on a lone data center. A gateway of 0.9.0 does not tell, so the command then asks for `--dc east`.

## Test

`EarlierClientFileTest`, and `faults/erasure/purge_with_an_earlier_client_file_skips_the_west.py`.
