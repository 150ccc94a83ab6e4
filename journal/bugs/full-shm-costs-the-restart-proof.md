# A full /dev/shm cost the restart proof for good

## Found by

An independent test of the product's surroundings, by a model.

## How it showed

`/dev/shm` was full while a log node started, and had room afterwards. When that node later crashed beside a dead machine, the data center answered 503 and asked for an operator.

## Cause

`RestartProof` tried once to make its file. It did not notice a file that was deleted either.

## Fix

Every second, the replica looks whether its file is there, and makes it if not.

## Cost

One `stat` call a second for each replica.

## Test

`RestartProofTest.aProofIsKeptAgainAfterTheMemoryWasFullOrCleared`, and the script `brief_full_shm_costs_the_restart_proof_for_good`.
