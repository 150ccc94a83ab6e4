# Simulating whole clusters

Current.

Each role had tests against fakes of its neighbours. Nothing had run them together under faults.

## Choices

**The real code, MicroRaft included.** Roles reach the world only through `Host`, so no model was
needed. I expected to hunt for nondeterminism and found none: 40 seeds gave the same trace in two
separate JVMs.

**Tiny heaps, not large loads.** A run has about a thousand events, which reaches none of the
product's real thresholds. I could have added test switches or rewritten constants. Instead six
fixed sizes now shrink with the heap, and are unchanged from 64 MiB up. With 16 KiB, segments roll,
indexes flush and replays spill. 1,000 seeds take 58 s on 10 cores. The post directory's page size
stays fixed, so one scenario covers its mapped pages with 20,000 posts.

**The harness's checker, unchanged.** It twice held the product to more than the product then did.
Both times I changed the product.

**Three kinds of run.** A storm excuses every failed call, so it says little about availability.
I added runs that lose only one node or the link and excuse much less. One of those found fault 5.

## Faults found in the product

| # | seeds | fault | fix |
| --- | --- | --- | --- |
| 1 | 0, 4, 9, 27, 33, 35 | After a failover, the gateway's own resend made a first write answer `"duplicates": 1`. | The gateway counts attempts that are in doubt, and answers 503 if one may explain a duplicate. A leader says `IN_DOUBT` only for entries in its log, so a hand-over costs no 503. |
| 2 | 15, 128, 152, 192, 213, 220, 276, 380, 386, 500 | With control's leader or a partition down, the visible cut stood still and was served, over 3 s stale. | Each gateway samples a majority of every partition each 300 ms, and holds reads whose cut lacks a 3 s old sample. |
| 3 | 185 | A row node crashed when it deleted a scratch file whose folder had been replaced. | That failure is only logged. |
| 4 | 265, 350 | The log's inbox shrank to a few requests on a tiny heap, and gave 429. Real heaps were not affected. | It holds at least 1 MiB. |
| 5 | 3407 | A quiet mirror took turns among the remote replicas, so a dead one held it up for 1.2 s again and again. Remote cuts did the same. | A second call scouts, and the source changes only to one that shows news. |
| 6 | 102280, 104319, 104805 | Quick refusals doubled a replay's timeout up to 40 s. One lost call then kept a store down that long. | Only timeouts double it. |
| 7 | 104061 | One refused append also recalled the one behind it, which had been accepted, and fix 1 turned that into a 503. I read this from the log lines and then reproduced it in a gateway test. | Only the refused append is resent. |
| 8 | 152, 276, 549 | A row node divided by zero when a rollback freed its last copy during a replay. The fixed seeds caught it minutes after the cache was added. | A freed copy gets no cache. |
| 9 | 205195 | On a 16 KiB heap with slow threads, replays kept stopping just short of a moving cut, never turned live, and shared the node's one replay slot for 30 s. The seed no longer takes that path, so it is [scripted](bugs/seeds-that-passed-by-another-course.md). | A replay that is near the newest cut turns live even if it stopped short. |
| 10 | 70072 | All row copies were rebuilt while a finish was wished. The finish waited for a verified copy, and its wait skipped the step that verifies them, so reads failed until a rollback. It looked like a fault of the brake, which took that outage for a slow store. The seed no longer takes that path. | A finish that waits no longer ends the shard's step. |

Fix 2 has a price. While any partition has lost its majority for 3 s, every read in that data center
gets 503, because a gateway cannot know what that partition acknowledged last. I considered having
control say how complete its cut is. The gateway's own sample is simpler, and does not depend on
which control node believes it leads.

Fault 1 failed 6 of the first 40 seeds and many of the next 500, which I did not all list.

## Wrong guesses

Seeds 143, 282, 346, 387, 474, 481, 549 and 592 looked like moves that hung. The test was wrong: a
random command was still on its way, and landed after the final one.

I expected the planted "acknowledge before the sync" to show as a lost event. In the run I looked
at, the same entry was torn on all three replicas, and the log refused to start instead. The test
accepts either.

## Long runs

| seeds | result |
| --- | --- |
| from 100000, stopped after about 7,000 | 4 failed: faults 6 and 7 |
| 200000 to 209999 | 1 failed: fault 9 |
| 300000 to 309999, after the fix of fault 9 | all passed, with 164,331 faults and 8,128,374 answers checked, in under 6 minutes on 10 cores |
