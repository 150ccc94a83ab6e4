# A reader that raced a delete could get a shortened file

## Found by

An independent reading of the code, by a model. A test then confirmed it. It was not run on real processes.

## How it showed

A reader that opened a file of 20 MiB while it was deleted saw it shrink to 4 MiB.

## Cause

`Shrinker` looked for other users and names only before it removed the name.

## Fix

It looks again before each piece, when the name is gone. That costs four system calls for each 4 MiB.

## Test

`soDoesOneThatIsOpenedWhileItIsDeleted` in `ShrinkerTest` fails without the fix.
