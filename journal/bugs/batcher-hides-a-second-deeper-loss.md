# A batcher did not tell of a second, deeper loss

## Found by

The seeded model of the TypeScript batcher. The case was then left out of both clients' models.

## How it showed

A restore lost an actor's last write, and the actor got the 409. A second restore of that side lost an earlier write too. If the actor wrote only to the other side meanwhile, no token told them.

## Cause

A lost chain left an actor's tokens once they had heard of it, and nothing stood for the writes that were left.

## Fix

A gateway names its own side's lost chains in `Feedshift-Succeeds`. Whoever has heard of the loss keeps the first token of the next chain, which any deeper restore loses too.
The other side calls a chain lost only once it holds what is left, which is then safe.

Giving that token to all actors of the lost chain would be simpler. But a second restore to the same copy would then give 409 to users who had lost nothing.

In 0.9.1, two restores with no write through the batcher between them still looked like one. Since 0.9.2, each report of a loss names the newest eras in `Feedshift-History`. A 409 from before the batcher knew of the loss counts only if those have not changed. Both models now have that case.
The cost is one needless 409 if a side merely restarts in between. A 409 that the app reports from another process has no such header, which has [a file of its own](note-from-another-process-hides-a-deeper-loss.md).

A 409 that another process got is still unseen, for [the same reasons](batcher-hides-a-loss-after-a-minute.md) as before.

It costs one more header in the rare answer that reports a loss, and the ids of up to 100,000 more actors in the batcher.

## Test

`LostWritesTest.noOrderOfWritesLossesAndReadsHidesALoss`, with losses that go deeper, and its twin in the TypeScript client.
