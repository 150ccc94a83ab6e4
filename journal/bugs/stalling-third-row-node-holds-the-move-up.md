# A row node that kept stalling made the move three to four times as long

## Found by

An independent test of the move, by a model, on real processes.

## How it showed

One of three row nodes ran for 0.1 s and stood still for 1.5 s, again and again. The move took 45 to 49 s, and 12 to 15 s with that node dead.

## Cause

A relay was passed over only when a call to it failed, after 5 s. Each call to the stalling one waited for the end of a stall, and a replay asks only a few chunks ahead.

## Fix

`RelayProbes` probes a relay whose call has waited for 0.2 s. A probe waits for no log, so after two in a row that took 0.4 s the relay is left out, until it answers two in time.

The first try left out a relay whose refusal was late. The test then still took 101 s: all nodes go at the pace of the stalling one, so it never trails and refuses nothing.

## Cost

While the log keeps chunks waiting, a node probes each relay every 2 s.

## Test

`RelaysTest.aNodeThatStallsAgainAndAgainIsSoonLeftOut`, and the script `stalling_third_row_node_holds_the_move_up`. In its one run, on busy cores, the move took 30 s beside the stalls and 17 s with the node dead.
