# A copy that went wrong after its verification still cut over

## Found by

A reading of this journal's [early digests](../early-digests.md) and [relays](../relays.md), by a model.

## How it showed

In control's tests, a copy that was damaged late in its replay, in its trial or during a hold cut over with a clean status. Row copies that share their relays also took over from a silent list node, and then outvoted it.

## Cause

The only verification was at a cut near the end of the fetch. It covered none of the later catch-ups, and a hold may last for days.

## Fix

`FinalChecks` lets a shard cut over only straight after a verification whose cut was named while its copies were live. A copy that misses it is barred until it has passed one.
If the list copy is lost, the row copies are first compared with each other. Having never matched it, they have no majority against it when it returns, so a difference gives 503 and no wrong page.

| tried | result |
| --- | --- |
| Keep the early digest, and always add a last one | A large move digests everything twice, and its list nodes are the slowest part |
| Verify just after the cutover | Not built. It is cheaper, but the wrong copy serves meanwhile, and the digests load the nodes that have just taken the reads |
| No early digest unless the shards are held | Chosen. A verification that outlasts the trial is the only one, and a shorter one is cheap to repeat |

It costs time. A move that goes straight on no longer overlaps the list nodes' digests with the build, which is about 24 s at full scale by [the forecast's rates](../forecast.md). A `cutover` after a hold takes one more verification.
A takeover from a lost list copy takes one more row digest.
Since 0.11.0, list copies are [read ahead](../digests-ahead.md), which wins that overlap back.

What a copy applies between that last cut and the cutover is still not compared, like all that it applies afterwards. Row copies that share relays still take over after 30 s without a list copy, since the other choice is an outage without end.

## Test

`FinalChecksTest`, of which 8 cases fail on 199fe28. `faults/verification/copy_goes_wrong_before_its_cutover.py` passes, and on 199fe28 gets 40 wrong pages of 40.

Five tests asserted the single, early digest, and were changed to today's rule with no wider bounds:

| test | change |
| --- | --- |
| `ParticipantsTest.aLongMoveIsDigestedOnceThoughACopyIsLate` | its bound of 50 to 51 s now holds for a held move, in a test of its own. A straight one adds the list node's 12 s, and still digests once |
| `ParticipantsTest.aNewLeaderVerifiesALateCopyAfresh` | it expects three rounds of digests, since a short move now has two |
| `RetreatTest.anOverloadSendsTheShardsBack...` | the verified cut stays through the retreat, and is later at the next cutover |
| `ForecastTest.nothingIsLeftOfAMoveThatIsOverOrHeld` | the plan of a held shard has one digest's time besides its trial |
| `ShadowReadsTest.aCopyThatFallsBehind...` | it holds the move, which is where digests are still early. A case beside it has a plain `start` end without the copy that is cut off |
