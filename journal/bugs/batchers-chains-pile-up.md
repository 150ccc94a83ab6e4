# A batcher's chains piled up

## Found by

An independent test of the clients, by a model, saw the tokens grow. The rest is from its reading of the code, and from module tests. It has no script.

## How it showed

Each restart of a whole control group could add an open chain for good, and tokens grew from 105 to 208 characters. With nine, the eighth was called `lost`, and its actors' writes were soon left out of their tokens.

## Cause

A write [begins another chain](batcher-hands-a-loss-to-new-users.md) while it is not known what a restart kept. Afterwards a gateway continued only the first of its side's chains. It also read all heads from the eighth on as one damaged token.

## Fix

A write continues all its side's chains, and the client makes them one. Heads past the eighth stay open.

## Test

`JoinedSessionsTest.aWriteContinuesAllItsSidesChains` and `tooManyChainsAreNotCalledLost` fail without it, as does `BatcherTokensTest.chainsThatAreContinuedTogetherBecomeOne`.
