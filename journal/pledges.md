# Pledges

Current, since release 0.13.0. **A restarted replica rejoins with one peer only if it had pledged to that peer that it ignores the third.** A [restart proof](crash-beside-a-dead-machine.md) that is put back with its disk then loses nothing, and a crashed process still comes back beside a dead machine.

## The problem

[Receipts that lapse](lapsing-receipts.md#a-snapshot-with-memory) left one loss. A's disk and memory are copied, and B is cut off at that moment. A and C acknowledge writes. C dies, and A is put back and starts anew. B honours its receipt, and the two go on without those writes.
`snapshot_with_memory_forgets_saved_events` showed it on real processes.

## What no design can keep

To A and B, that run is one in which A crashed at the moment of the copy, and C died with it. `RestartModelTest.withoutAPledgeACrashLooksLikeMemoryThatWasPutBack` finds both runs, with the same state of A and B.
A witness outside the group does not separate them. The writes needed only A, C and one gateway, which may have died with C, and everyone else may have been cut off with B.

So B can vouch for A only if A could not have worked with C meanwhile. Either A and C may go on at once without B, or A may rejoin with B alone, and never both at one time. While all three are up, the first is the group's whole purpose. Once C is dead, it is worth nothing.

| option | result |
| --- | --- |
| Drop the rejoin with one peer | Safe. Every crash or restart beside a dead machine stops a data center until a person comes |
| Ask the gateways, control or the other data center | Not built. It narrows the loss, but the one witness of a write can be among the dead. Waiting for all of them gives up the loss of a zone |
| Tie the proof to its file's inode | Not built. It would pass the script, and not a snapshot of the machine |
| [Shut the third out](crash-beside-a-dead-machine.md#shutting-the-third-out-is-not-as-safe) by a record in Raft | It never ends without both of the pair, and it fails beside a replacement |
| **Shut it out by a pledge that lapses, on top of the proof** | Chosen |

## How it works

- Once C seems dead, A tells B in its request for a receipt that it drops C's Raft messages. From then on B is in every majority that A is in. B pledges to A in the same way.
- A restarted A counts B's receipt only if B holds that pledge. The stamp shows that the proof is no older than the pledge, and the mark that the disk has all from before it. All that is later, B has.
- A takes B's term, with a vote for itself, since it may have forgotten a vote.
- When C answers a request again, or says that it has restarted, A asks B to end the pledge. Any other message from C only makes A ask it at once.
- Without B's consent, the pledge lapses. B holds it for 60 s from the last answer that A has returned to it, and A keeps it for 63 s from that answer's arrival. So a request that arrives late prolongs nothing.
- The pledge is in the proof, so it binds A's next process, which also keeps it up while it cannot rejoin.
- A replacement waits while a member is pledged, since the replaced machine may hold that pledge.

A learner that has just taken its seat needs no pledge, since its process has not restarted.

**When C seems dead.** If its connection ends with no silence before it, its process has ended, and its next one will need both peers anyway. So A pledges at its next request, within a second.
A silent C may only be cut off, and could still form a majority with A. It gets ten requests first. A replica that hears neither peer counts none, since it is probably the one that is cut off.

## What the model says

`RestartModel` now lets a backup hold the machine's memory. Its runs have two terms.

| rule | entries, restarts | also | sought | result |
| --- | --- | --- | --- | --- |
| receipts that lapse | 2, 1 | | two commits that disagree | **found in 8 steps** |
| pledges | 2, 1 | | the same | none in 777,367 states |
| pledges | 2, 1 | a replacement, two computers | the same | none in 11,779,966 states |
| pledges, but a replacement does not wait | 0, 1 | a replacement | two majorities | **found in 6 steps** |
| pledges | 0, 2 | a replacement, two computers | the same | none in 2,016,449 states |

A search with two entries and two restarts did not end in the time that it was given.

The model leaves out clocks, late messages and seats that move. `RestartProofTest` and `SeatMovesTest` have those.

## What it costs

| when | before | now |
| --- | --- | --- |
| C's process ends, and A crashes over a second or two later | A rejoins with B | the same |
| C falls silent, and A crashes over 12 s later | the same | the same |
| A crashes sooner than that, or C fails while A is down | A rejoins with B | **The group waits for C or its replacement** |
| A crashes beside a dead C, and then cannot reach B for over a minute | A rejoins when it does | **The same wait** |
| C was cut off or frozen for over 10 s, or briefly by a firewall that refuses connections, and returns only after B has gone | A and C go on at once | **They go on up to 63 s after B went** |

The third row is the run that was shown above to be impossible to keep. It includes a machine that dies during the restart of another, as in an upgrade.
A clean stop first asks both peers, so a peer that has died just before it does no harm. That costs the stop one round trip, and up to 1.5 s if it can get neither both answers nor a pledge.

The write path has one more comparison for each Raft message. No write or sync was added. The proof has two more numbers, and three messages have optional fields. A peer of an earlier release takes no pledge, so a restart beside it needs both peers.

A process that is resumed from a snapshot, and does not start anew, can still lose writes. No rule for restarts touches that.

## Wrong guesses

- At first any message from C ended the pledge. An independent test of the fix, by a model, dropped only the connections to C. C kept asking for votes, so no pledge lasted, and a crash of A stopped the side until the rule was lifted. `aMemberThatCanCallButTakesNoCallsSeemsDead` has that run. The price is that a replica which cannot call its leader stops following it, as after a cut both ways.
- I had left the clean stop as it was, and `clean_stop_just_after_a_cut_gets_no_receipt` failed again. It stops a node at the moment of another's death.
- I took a refused connection for proof that a process has ended. An independent test of the fix, by a model, cut C off for 3.5 s, killed B and ended the cut. The side was down for 61.7 s if the firewall sent resets, and for 1.2 s if it dropped packets.
  A caller cannot tell a reset from a closed port. Waiting 10 s for both would end this, but a crash within 12 s of another process's end would then need an operator, where this wait ends by itself. So the rule stays.
- My first form took the end of a connection for a death also just after a seat had moved. `SeatMovesTest` stopped the old holder at once, and then killed a peer. The other peer had pledged to that one, and shut the new holder out.
- It also counted a replica's unanswered requests while that replica was itself cut off. A partition that moved to another member after 8 s then stopped the group.
- I first gave the vote to the peer, as a rejoin with a leader does. But a candidate is granted a stored vote without a look at its log, and this peer may lag.
- A starting replica answered every request with the receipt 0, so that a pledge to its last process could end. Release 0.11.0 would have taken that number for a receipt, so a request without a stamp is still refused.
