# `dev` refused the token that it was given

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

After starts on one folder with the tokens `one`, `two` and `one`, the third said that it was ready and answered 401 to every call.

## Cause

Every start had the same generation of the cluster file. The nodes remembered that `one` had been dropped, and took the third start for an older file.

## Fix

Each start deletes its nodes' rosters, since one process with one plan has no older file to guard against. It costs nothing.

A first fix gave each start a higher generation, and its test then failed once in a full run. `dev` draws its nodes' ports at random, and the rosters also took an earlier start's ports for replaced machines, which makes a file older whatever its generation.

## Test

`DevIT.takesATokenThatAnEarlierStartReplaced`, and the scripts `dev_refuses_the_token_that_it_was_given` and `dev_refuses_its_token_on_earlier_ports`.
