# Deletes stall a full list store

## Found by

The known issues of 0.4.0.

## How it showed

With the store 99% full, an import deletes a quarter of its posts, each with 150 followers. The list node stalled for about 3 s, and one to four of 1,500 reads got 503 after 2 s. It did so in every run. At 70% full, as `faults/stores/deletes_kill_list_nodes.py` has it, no read fails.

## Cause

A trace of the pages, ten times a second, showed that the compactor was not slow. It and the steps starved each other.

- A removal takes memory until its feed is rewritten, and it costs a step almost no time. So no lag slowed the import, and 7,000 deletes arrived in 1.5 s, for a reserve of 25 MiB.
- The compactor of a stalled node took pages down to the last eighth of the reserve. A build demanded room for its index above that same mark, so every build failed, though 14 MiB lay in gaps that would have held it.
- A join turns free pages into small gaps, and it went before the emptying of sparse pages, which needs a free page to begin.
- Copies that had applied a cut kept its garbage until the stalled ones had applied it too, and their compactors added more. The last copy waited for pages that only its own build could free, beside 6 MiB that it might not take.

## Fix

- The node pauses its steps, for half a second at a time, while removals would take a quarter of the reserve within 3 s. The compactor then frees its garbage at once, and the lag slows imports, the mirror and live writers alike.
- A build's index has a sixteenth of the reserve that the compactor never takes.
- Near the end, the sparsest pages are emptied before any feed is joined.
- A stalled copy that others' garbage waits for may take more pages, and the copies ahead of it make no new garbage.

The import takes as long as before, about 21 s. The cost is up to half a second of lag while deletes come in a nearly full store.

| try | result, one run each |
| --- | --- |
| in 0.5.0: control slows bulk writes while a store that was 98% full shrinks | 2 reads failed |
| in 0.5.0: old versions go after 300 ms of a stall, in place of 3 s | 2 reads failed |
| pause once free pages are short, and stop the compactors of copies that are ahead | 49 reads failed, and 4 copies were rebuilt. The pause came three cuts too late, and gave the compactor the time to take the index's pages |
| pause by the rate of growth, and keep pages for the index | passed, with a first stall of 1 s |
| empty the sparsest pages first | passed, with a first stall of 1.5 s |
| pause at a quarter as many removals, and retry a stalled copy sooner | no read failed, but one copy stood for 1.6 s, and the script fails for that |
| let the awaited copy take more pages, and hold each pause to its end | passed twice. Copies were stalled in 3 to 5 samples of the trace on each side |

The runs for 0.5.0 also led to [a crash in the same state](copy-held-back-after-it-was-chosen.md).

## Test

`LastPagesTest`, whose cases fail on 0.5.0, and `CompactionPauseTest`, for a class that 0.5.0 lacks. A burst of deletes in the simulation failed no read on 0.5.0 either, so it was not kept.
`faults/stores/deletes_stall_a_full_list_store.py` fails on 0.5.0 and passes now.

## It came back

The script failed again in 0.9.0 and 0.9.1. A trace of the pages, twenty times a second, showed two causes.

- **Nothing held the import back.** Near the end, a pause of half a second won only about 0.1 MB, and a second of the import added 1.5 MB. The node caught up after each pause, so control saw little lag.
  Now a node reports that it needs pauses, and control counts that as a lag of a second, at which bulk writes crawl in both data centers. That lasts until an eighth of the reserve is won back.
- **Copies that were one cut ahead kept the pages that the others needed.** About 13 MB lay in their pages, pinned by so little garbage that the stalled copies did not count as awaited. Those could not build, and their own compactors took the last pages. That lasted until old versions were dropped after 3 s.
  Now a stalled copy is awaited whenever another is ahead, and has a sixteenth of the reserve that no compactor takes. After 0.4 s the copies ahead drop their old version, and reads of them wait for the new cut.

A store's report has one more field, which older releases skip. While a node needs pauses, cuts are up to 0.4 s apart.

| try | result |
| --- | --- |
| report the need for pauses | passed once, with little room |
| also wait for an eighth of the reserve | failed, with a read of 1.7 s. Its trace showed the second cause |
| join feeds before emptying pages, or empty only the sparsest | in a model of the store, 7% fewer rounds at best, and several ran out of pages. Not kept |
| both fixes | no read took over 0.1 s in three runs. One of them, beside a build on the same cores, still failed, since a pause on top of a lag made that 2 s |
| begin a pause only within a cut of the newest | passed three runs of three. Its test is `CompactionPauseTest.aPauseDoesNotAddToALag` |

`SlowShardTest.aCloggedListNodeSlowsImportsAlthoughItKeepsUp` and `LastPagesTest.noCompactorTakesTheLastPagesOfARunThatOthersWaitFor` cover the report and the kept pages. Only the script covers the 0.4 s.
