# One death while a log seat moved stopped a data center

## Found by

An independent test of the log and its consensus, by a model, on real processes.

## How it showed

One replica was killed shortly before another handed its seat over. The newcomer waited for the dead node, and all reads got 503.

## Cause

The holder gave its seat on a look at the group that was up to 2 s old. The newcomer counted as restarted with no receipt, and so needed both peers.

## Fix

The hand-over is now a clean stop on the holder and a start on the newcomer. The holder gives the seat only with a receipt from each peer, and passes them on with its vote. If a peer is silent for 0.6 s, it returns to Raft, and keeps the seat for 4 s.

The answer to `raft.ask-holder` gained a last field. If that answer is lost, or either node runs 0.9.0, the newcomer needs both peers as before.

## Test

`SeatMovesTest.theGroupGoesOnIfOnePeerDiesWhileASeatMoves` and `faults/replicas/one_death_while_a_seat_moves_stops_a_side.py`.
