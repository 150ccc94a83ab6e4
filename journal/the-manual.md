# The manual is sorted by its reader

Current.

## The problem

The manual had 77,000 words in 32 pages. A model that tried 0.9.3 as an adopting team would found it too hard for an outage: the runbook mixed alerts, planned work and disasters, and several alerts led to a description with no steps.
An operator's page on the move gave the arbitration of mismatches as much room as the five commands, and the page of limits was half internal buffers.

## The options

| option | for | against |
| --- | --- | --- |
| a folder for each reader | the tree shows who a page is for | error messages, alerts and fault scripts name the pages by path, and so do installed copies of `alerts.yml` |
| a page for each failure | one link for each alert | two dozen small pages, and no single page to search at night |
| **user pages stay where they are, and what only a contributor needs goes to `docs/internals`** | the README's table already sorts them by reader | a few paths change |

I chose the last, by reasoning. The runbook now has only alerts, each with numbered steps, and an index of them. Planned work and lost data have a page each.
No rule or limit was dropped for the sake of length. Past releases' figures went to [the runs](runs/README.md).
The user pages now have about 64,000 words, and `docs/internals` about 16,000. So the whole is no shorter, but an operator or an app's developer has less to read past.

[Following the manual](runs/following-the-manual.md) records the trial that the procedures were mended by.

## Grafana

The dashboard is one JSON file of stock panels. Tests check that each query parses, that real nodes export each metric, and that each procedure which it names exists. All 21 queries also gave series from a Prometheus that watched a local cluster through a move. Nobody has loaded the file into Grafana itself yet.
