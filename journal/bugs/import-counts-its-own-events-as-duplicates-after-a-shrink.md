# An import counted its own events as duplicates after a request shrank

## Found by

A reading of the code, by a model.

## How it showed

A request got 429 after part of it was saved, and its next attempt broke off. The summary then called most of that part duplicates. No event was lost, and the sum was right.

## Cause

The smaller request that followed used what it could of the 429's count, and dropped the rest.

## Fix

The rest passes to the batch's next request. What an attempt saves without any answer still counts as duplicates, since nobody can tell.

## Test

`TransferTest.norIsItIfTheRequestShrinksAfterwards`, which fails without the fix. Its second gateway is dead. A single gateway that closed one connection showed nothing, probably because Java repeats such a request by itself.
