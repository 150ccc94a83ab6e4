# Transport between nodes

Current.

## The problem

A page makes several calls, on machines with one to four cores, where a message costs far more than
its bytes. The cost is system calls and thread wake-ups, so the design removes those.

## What we chose

- Each loop owns its thread and its outgoing connections. A call is encoded, written, read and
  answered on that thread. Handlers run on the thread that read the request.
- The frames of one turn share a buffer and one write.
- One timer for each loop, set for the earliest deadline, sweeps the timeouts. A fixed tick would
  wake an idle node all the time, and a timer for each call costs a heap insert and removal.
- Netty lets queued tasks keep a loop from its sockets for up to a second. We set that to 1 ms.

We did not build a shared connection pool or use native epoll, so there is no figure for either.

## Measured

`TransportBench` in the `host` tests echoes 200 bytes between two hosts in one process, over
loopback. One run each, under `taskset`, on a 32-core AMD EPYC virtual machine that had other work
(load about 7). CPU is that of both ends.

| cores | injected | in flight | least | median | p99 | CPU a call |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 1 | 15 µs | 18 µs | 40 µs | 20 µs |
| 1 | 0 | 16 | 21 µs | 24 µs | 55 µs | 2.5 µs |
| 4 | 0 | 1 | 15 µs | 19 µs | 86 µs | 26 µs |
| 4 | 0 | 16 | 21 µs | 25 µs | 89 µs | 2.4 µs |
| 1 | 200 µs | 1 | 243 µs | 260 µs | 348 µs | 71 µs |
| 1 | 2,000 µs | 1 | 2,048 µs | 2,087 µs | 2,538 µs | 110 µs |
| 4 | 200 µs | 1 | 275 µs | 321 µs | 422 µs | 128 µs |
| 4 | 2,000 µs | 1 | 2,116 µs | 2,192 µs | 2,282 µs | 170 µs |

Sharing a packet makes a call eight to ten times cheaper. That is why roles batch within a turn.

## Injected store latency

A selector rounds waits up to whole milliseconds, which would turn 0.2 ms into 1. A parked thread
with no timer slack holds the answer instead. The first plan held it until arrival plus the latency,
but that hides up to 2 ms of the store's own work. The wait now starts when the answer is ready, so
it adds to that work. It overshoots by 0.04 to 0.17 ms at the median, and costs two more wake-ups.

The relay does use the selector's timers. A 60 ms link measured 62.4 ms at the median of 100 calls.

## Silent links

TCP doubles its wait between retries, so a connection stays dead long after a cut link returns. A
caller that is owed a word pings after about a second, and reconnects after about 2.5. It counts
ticks rather than time, so its own pause does not condemn a healthy peer. A server that is reading
a long upload speaks once a second, because the ping may be stuck behind that upload.

Reconnecting could let requests from the old connection arrive after newer ones. So the handshake
names the loop, and the server closes that loop's old connection before it welcomes the new.

After relay cuts of 1, 2.7 and 6.5 s, a call was answered 67, 64 and 161 ms after the heal. The relay
holds bytes and drops no packets, so these figures leave out the kernel's retry timers.

## Background priority

A throwaway script pinned two processes to one core. One spun. The other slept 1 ms and worked
0.5 ms in turn, for 3 s, and recorded how late it woke.

| the spinner's priority | median | p99 | worst | its share when the other never sleeps |
| --- | --- | --- | --- | --- |
| normal | 75 µs | 3,849 µs | 3,992 µs | not measured |
| nice 19 | 75 µs | 119 µs | 3,169 µs | 1.7% |
| `SCHED_IDLE` | 77 µs | 115 µs | 158 µs | 0.8% |

Both low priorities got 67% of the core when it was free that much. `SCHED_IDLE` alone removed the
3 ms stalls, so background threads use it. The price: on a saturated core they crawl, so they must
not hold a lock that a loop needs. New threads inherit the policy, so pools start theirs at once.
Their floor is in small-machines.md.
