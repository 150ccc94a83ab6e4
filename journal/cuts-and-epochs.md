# Cuts and epochs

Current for the cuts and the epochs. The throttle has since been replaced by [one flow control](flow-control.md) and [idle threads](idle-move.md).

Control makes up to 20 cuts a second for as long as the cluster lives, and it must change a shard's
store without a wrong answer, whoever dies or wakes meanwhile. Most choices here were settled by
counter-examples. The figures come from one run of the decision classes alone on a shared 32-core
machine, with 128 shards, 32 partitions, 400 store nodes and 150,000 events a second from each
data center.

## One record in flight

A leader decides only on committed state, and appends nothing more until that record is committed.
Commands, the move's steps and the next cut all go into the same record. So a cutover and its cut
cannot be torn apart, and a woken leader's record either fails in Raft or was decided on the current
state. Records also name the version that they follow, as a second guard. The price is that a command
waits up to one cut interval.

Deciding, encoding and applying a record took 18 µs. Taking in 400 reports took 38 µs, and picking
the visible cut 10 µs. Messages will limit a leader long before decisions do.

## Differences and a checkpoint

A whole cut encodes to 325 bytes, and a self-contained record would also need every shard's state and
the history for the other data center. A record of differences averaged 134 bytes, which is 230 MB a
day at peak. We took differences, with a local checkpoint that can be thrown away. The log is never
trimmed, which a cluster that lives for years will need.

## Reopening the visible cut

The visible cut lives in memory, since every page reads it. The first idea for a restarted replica was
to take the maximum of the other two. That is wrong. A write reaches A, and A restarts and copies the
old value from B and C. Then the write reaches B and counts as done, yet A and C are a majority that
has never heard of it. Instead the replica asks the leader to commit a record, and starts from the
newest cut at that point. Every visible cut was committed first, so nothing can be above it.

A new leader could start from the newest cut too. But the stores may not have heard of that cut yet,
and pages would wait while they look for the leader. It asks a peer instead.

## Signs of life

"Reported in the last 600 ms" lets a cutover through if the row nodes froze just before the command.
So a change of epoch counts only copies whose node has reported the plan in which the shard last
changed. That needs no clock. It also covers a rollback right after `finish`, where the list node's
last report names a copy that it is about to free.

## Following the other data center

Only the home positions of its cuts matter, and their sum orders them. So the follower needs no state
of its own: it asks for the cuts with more events than its newest cut holds. Any subsequence is valid,
and the history keeps steps of about 1/256 of the backlog behind them. It held 943 cuts after a minute
at peak, 2,392 after an hour and 3,493 after a day. A ring of fixed size would have turned a long
partition into one giant cut.

## Lag and the throttle

Lag is taken as of each copy's last report, and a copy that returns from silence or replay is left out
for up to five seconds. Otherwise a thawed node would turn its own pause into refused writes. It is the
90th percentile over shards, since a median hides one slow list node in five.

The throttle does not compare two p99s, which mean little over ten requests. It counts the requests
above the limit, and acts when two periods in a row have more than chance explains. What is still slow
at the floor becomes the new baseline, since the move cannot be its cause.
