# The first page behind very many dead entries was slow, or got 503

## Found by

A limit that [the page budget](../page-budget.md) left, listed as K32. A model then wrote its script.

## How it showed

On release 0.5.0, 750,000 check-ins lay above a feed's first page, and were unfollowed or deleted. On the row store, 32 clients of an idle cluster then got 503 for 67 and 43 of 96 reads.
After the deletes a lone page still took 85 ms. The idle list store passed, since it had joined the rows by then.

## Cause

Every read passed all the dead entries again, in a queue of 16 places, until the readers had paid for a merge of the whole shard. A busy list store put up with deletes until they took a twentieth of the shard.

## Fix

- A store node remembers the entries that a read has found behind 256 dead ones or more, in up to 1/64 of its heap (`KnownStretches`). They are filed under a stamp of the row's content: the runs that have it, or the version that last changed it. So nothing has to be invalidated.
- Reads that are long because of dead entries have a queue of their own, with 128 places. One that has waited too long is still answered if the read before it has made it cheap.
- The list store joins a row once it has 16,384 removals.

| not taken | why |
| --- | --- |
| merge when a read is long | it takes a minute in a large shard, and one client could keep it merging |
| remember dead ranges across changes of the row | a late post or a new follow can land inside one, so a mistake would be a wrong page |
| rewrite the one row | it needs a new format, and the first reader still pays |

## Cost, and what remains

Long reads may take three cores of a node, where they took two. The first read after a change of such a row, or after a merge of its runs, still passes its dead entries: about 0.1 s for a million deletes.
Those reads pay for the merge as before. By that figure, a first read outlasts its deadline at some 20 million, which was not tried.

## Test

`faults/reads/first_page_behind_dead_entries_is_slow.py` fails on 0.5.0, and now passes with pages of 3 to 9 ms. `LongReadsTest` has 100 readers at once on both stores, the busy list store, and random stretches that must be equal with and without what is remembered.
