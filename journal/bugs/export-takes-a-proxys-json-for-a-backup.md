# `export` took a proxy's JSON notice for a backup

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

It printed that one event was exported, replaced the good backup with the notice, and exited with 0.

## Cause

`export` used the check of `import`, which takes plain events without stamps.

## Fix

An answer without stamps fails the export, so `--output` keeps the earlier file. A gateway of release 0.1.0 writes none, and must be exported with its own command.

## Test

`TransferTest.aProxysNoticeIsNoExport`, and the script `export_takes_a_proxys_json_for_a_backup`.
