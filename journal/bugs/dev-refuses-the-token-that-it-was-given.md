# `dev` refused the token that it was given

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

After starts on one folder with the tokens `one`, `two` and `one`, the third said that it was ready and answered 401 to every call.

## Cause

Every start had the same generation of the cluster file. The nodes remembered that `one` had been dropped, and took the third start for an older file.

## Fix

The folder counts its starts in the file `dev-generation`, and each start has the next generation. A folder without that file begins at 1, which is above what earlier releases used.

## Test

`DevIT.takesATokenThatAnEarlierStartReplaced`, and the script `dev_refuses_the_token_that_it_was_given`.
