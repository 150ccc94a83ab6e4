# The 409 itself goes to the batcher

Current.

A batcher keeps a loss in a user's tokens until that user has had a 409. If another process got it, the app calls `noteLossHeard`. In 0.9.3 that call took only the refused token, and the client [repeated the read](bugs/note-from-another-process-hides-a-deeper-loss.md) to learn which restore the 409 was about.
A note that came after a second restore learned the wrong one, and hid what that restore had lost. `BatcherTokensTest` showed it.

| option | against |
| --- | --- |
| repeat the read | it tells of the time of the note, and not of the 409 |
| ask a gateway for the earlier history | the second restore can erase the record of the first |
| count no note from before the batcher knew of the loss | a second 409 after nearly every restore |
| **pass the 409's history with its token** | apps must change one argument |

The refusal now has a `lossReport`: the token, a space and `Feedshift-History`. It is a string, so that it crosses any queue. `HistoryProbe` and `history-probe.ts` are gone, and commit 6846099f last holds them.

## What the first design missed

The plan was to count a report only for an equal history. But a history also changes when a side merely restarts, and the batcher hears only of the history in which it found the loss. Every later report would then differ, and the user would get a 409 after each write for ever.
The order in which the note and the loss reach the batcher cannot settle that, since a note may be late. But a token that the batcher gave out after it had found the loss cannot have been refused earlier. So any report about such a token counts, and a report of another history costs one more 409.

A report is also not taken for this process's own later refusal of the same token, which may have been a friend's.

An app that still passes a bare token keeps working. The note counts as before if this client saw the refusal itself, and otherwise costs the user at most one more 409.

`BatcherTokensTest` and `batcher.test.js` have the same cases. `note_from_another_process_hides_a_deeper_loss` now makes its note only after the second restore.
