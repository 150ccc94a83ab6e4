# All of the data on a thousand machines

## The questions

The simulation counts messages, and processes on one machine show that the layout works. Neither says what a message costs a one-core machine,
whether a nearly full list node fits 4 GiB beside its system, or how long loading and the move take when one core does everything.

1. About 90 machines answer those, with a tenth of the data and rates, so that each node has its full share.
2. Only the whole thousand can show what grows with their number: control's load, hundreds of connections on each node, and a page that waits for the slowest of ten.

The flow control and the relays changed after the trials. So a last, short one asks whether the very commit for the thousand still loads fast enough, since that run cannot be repeated.
