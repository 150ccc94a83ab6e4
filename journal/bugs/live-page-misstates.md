# The live page misstated an outage, a pause and what its buttons do

## Found by

An independent test of the live page in a browser, by a model.

## How it showed

| steps | the page |
| --- | --- |
| control loses its majority | said only `No news`, and later plotted 9.7% of writes as failed, where all had |
| most list copies are freed or dead | said that the list copies are kept |
| a rollback is paused | said that nothing moves on, while the rollback ended |
| `migrate limit 10` | said `did nothing` in the audit trail |
| Start on a rollback that waits, or Start and Cut over on a paused shard | promised a move that did not come |
| a shard is rolled back and held again under Cut over's dialog | cut it over |
| a shard becomes ready under that dialog | left it out |
| only the west has a banner | put it over the east |

## Cause

A gateway's history counted only what control's status gave. The rest were cases that the page's rules lacked, and a dialog that compared a shard's looks and not what was done to it.

## Fix

A gateway adds the requests that it could not report to its own history, in the phase `no_status`, and the page shows them. It cannot count the other gateways' meanwhile, and says so.
The page has a rule for each of the other cases. A dialog leaves out any shard that the audit trail shows a command for since it opened.

## Test

Six new cases in `DashboardIT`, in a browser. Each fails with the page and gateway of 199fe28.
