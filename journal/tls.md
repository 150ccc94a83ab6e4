# TLS between nodes

Current.

The handshake already proved that a peer knows the cluster's secret, but what followed was readable and could be
altered. A page makes several calls and a backfill moves the whole log, so I measured before making TLS the default.

## Choices

- **BoringSSL, through Netty's `SslHandler`.** It works on the direct buffers that the transport already writes. I did
  not measure the JDK's provider. There is no fallback to it, so a deployment cannot get slower unnoticed.
- **One certificate for all members, inside the cluster file.** A key for each node would protect nothing while every
  node also holds the admin token, and it would turn one file to copy into one for each machine. Which node has
  answered is still checked by the inner handshake. The authority's key stays out of the file, and a gateway's
  certificate cannot be used as a member's.
- **No `close_notify` between nodes.** `SslHandler` keeps a connection open while it tries to send that, for seconds
  if the peer is frozen, and the transport relies on a closed connection delivering nothing more. Frames carry their
  length, so a cut-off stream cannot be mistaken for a whole one.

## One call

`TransportBench`: one call at a time over loopback, both ends in one process on 4 cores of a busy shared machine. CPU
is for both ends. Each cell is the first run, then the second.

| bytes each way | median µs, plain | median µs, TLS | CPU µs, plain | CPU µs, TLS |
| --- | --- | --- | --- | --- |
| 200 | 22, 20 | 25, 25 | 29.6, 23.8 | 31.4, 29.2 |
| 16,384 | 27, 27 | 44, 44 | 35.0, 34.0 | 53.8, 49.6 |
| 1,048,576 | 1,397, 1,104 | 2,042, 2,332 | 2,969, 1,172 | 4,346, 2,412 |

So a small call costs 2 to 5 µs more, and bulk data 0.5 to 0.7 CPU seconds more for each GB.

## The main job

`bench --fraction 0.004 --baseline-s 30 --after-s 30` on a deployed cluster of 16 one-core nodes on loopback, with
injected store latency and no delay between the data centers: 8.2M entries, 1,200 events and 80 pages a second. All
of it ran on 8 cores of a machine whose load average was 56 to 85. One run each.

| | plain | TLS |
| --- | --- | --- |
| cores used by all nodes, baseline | 2.86 | 2.75 |
| cores used by all nodes, after the move | 3.52 | 3.91 |
| page median, baseline and after | 2.4, 7.1 ms | 3.5, 7.8 ms |
| page p99, baseline and after | 12.7, 23.4 ms | 15.7, 20.9 ms |
| load | 29.1 s | 34.1 s |
| move | 19.5 s | 16.9 s |

The differences go both ways, so this shows only that the cost is not large. A quiet machine would be needed to
size it. I have not measured the handshakes that hundreds of nodes make at once when they start.
