# Control's leader that cannot reach the log stops its side's reads

## Found by

An independent test of the core, by a model.

## How it showed

Control ran on machines of its own, and its leader lost its route to the three log nodes. Writes got 200 but entered no cut, so every read got 503 until that node was killed.

## Cause

Control's followers forwarded the calls of stores and gateways, but not the log's reports. A log leader could only hand over to a peer, which was just as cut off. A gateway's commands, plans, audit pages and bulk pace were not forwarded either.

## Fix

Followers forward all five. Commands, plans and audit pages are too rare to show a cut link by themselves, so they are forwarded when their gateway's status calls are. A follower now passes on the leader's reason for turning a call down.

A forwarded call takes one more hop. No message has changed. A leader of 0.9.0 refuses these calls when they are forwarded, and the caller is sent to it as before.

## Test

`PartialOutageTest` has a case for the reports and one for the commands. The script is `faults/links/controls_leader_cut_from_the_log_stops_a_side.py`.
