# A second reading

A record of four readings of early releases.

I read the roles, the engine and the hosts against what they rely on, and asked of each number what
happens at its limit. The simulation had passed 10,000 seeds by then, so I looked hardest where it
cannot: at operators' mistakes, at sockets, and at sizes that no seed reaches. Unless a line gives a
figure, the fault was found by reading and not seen in a run.

## Wrong answers and losses

| fault | choice |
| --- | --- |
| Nothing tied a data folder to its cluster, node or shard count. Good files would have passed their checksums and given wrong answers | Each folder has a label, and peers compare shapes in the handshake. A hash of `secret` would have needed no new field, but the secret may be rotated, so the cluster file has an `id` |
| A row copy that missed verification served as soon as it caught up. It could be the very copy that had failed, on a node that was away while the others were cleared | The plan bars it, and the store refuses. Leaving it out of the gateways' routes was not enough, since their status can be old |
| After a mismatch, `finish` still freed the list copy, and two row copies that differed both went on serving | `finish` waits. Without a majority the copies are barred, because 503 is better than a coin toss |
| A feed row claimed to hold through cuts that its copy had skipped. A post that came and went between them was missing from a page whose counters had it | The claim stops at the first gap |
| At 2^31 posts every store would have crashed, and again at each start, since the posts were in the log | Gateways refuse posts from two billion on. A count in each log entry would be exact, but would have to split the limit between streams in advance |
| Nothing read old log segments, so damage could gather on all three replicas | A slow scrub, which feeds the existing repair |
| The post directory was trimmed without a sync, so old records could return behind new ones | It syncs |

## Limits

- Each delete of one post read all earlier ones. Only each stream's first is kept now.
- The post directory took one mapping for 16,384 records, and would have met Linux's 65,530 at about a
  billion posts. It maps up to 16 pages at once.
- On a full disk, a starting row node opened its directory 20 times a second and never closed it.
- Unread answers had no bound. The largest plain page, 200 edited photos, is 7.4 MB, and took 76 to
  169 ms on a local cluster. With escapes it is six times that.
- A body sent to a path outside `/v1` needed no token, and used the memory meant for writes.
- Two stalled clients would have held both threads of the metrics port for ever.

## Specifications

Answers had no `Date` and no `Cache-Control`. `Host` was not checked, and a whole URL as the target
was not understood. I suspected Netty of taking `100 Continue` for an answer, and of passing requests
with two lengths, but tests of both pass. The wire codec numbered Raft's messages in the order of
`getPermittedSubclasses`, which the JDK leaves open.

MicroRaft's follower commits only up to the last entry of the request, and its leader counts only
what it has flushed. So cutting a batch short, as `Link` does, is safe.

## A backup that did not restore

When both data centers save one identity with different content, both events count and the export holds
both. The import got 409 for the second, so the restored counters differed. Now `import` sends such a line
to an admin call that may save a second content. The log needed no new verdict: the mirror already stores
a rival as a first event, and the index already keeps several sightings.

The hard part was knowing when to do that. "The cluster was empty" fails on a rerun. "Both lines are in the
file" would hide a real mistake in a hand-made file. "The file is an export" would hide a clash with what
the cluster already holds. So it takes the last two together, and an export marks each line with a space,
which no JSON reader sees. One case is left: a restored pair, and then a third content accepted by a data
center that had not yet heard of the pair. All three count, and the next restore reports one as a conflict.

## Mistakes on the way

A test of large pages timed out, and I blamed the small send buffer between nodes. The real stores
were quick; the test's fake store encoded every event once for each key. And when I changed
`ByteBudget` to take a limit, I missed a caller that passed the heap's size. That bound had no test,
and now has one.

## A third reading

| fault | choice |
| --- | --- |
| A copy that was rebuilt on a node that had passed verification served without a new one | The node keeps a marker beside each copy that passed, and refuses reads without it. Control alone cannot tell a rebuild from a restart, and barring both would make a restart of all nodes wait for digests |
| `deploy` made plain HTTP gateways by default, so apps' tokens crossed the network in the clear | HTTPS is the default |
| Two lost disks let offsets be used again | [Three checks](lost-disks.md) |
| A deposed log leader still answers an empty append, and drew a gateway's writes from its successor | A second replica must name it. Committing an entry for each probe would be exact too, but costs three syncs a second for each idle gateway |

Two suspicions about MicroRaft came to nothing. Its repository's older source counts a follower's answer from an
earlier term, but the release that we use compares the terms. And an append that `Link` has emptied can lower a
follower's commit index, but what is applied never goes back, and the next append raises it again. The JDK closes a
file's channel when a thread is interrupted in a read, and nothing in a node interrupts a thread.

## A fourth reading: Netty and the JDK

Netty 4.2.21 had no sources jar to be had, so I read the 4.2 branch at 0bb88a3e06, shortly after 4.2.7: `HttpServerCodec`,
`HttpObjectDecoder.decodeLast`, `ByteToMessageDecoder`, `AbstractNioByteChannel`, `SslHandler`'s decoding and closing,
`VoidChannelPromise` and `SingleThreadIoEventLoop`. Of the release itself I read the bytecode of `HttpServerCodec`, which
is where the first fault was. From JDK 25 I read `FileChannelImpl`'s truncate, force and map, `SharedSession`, and
`MappedByteBuffer`'s documentation. Each fault has a test that failed before its fix.

| fault | choice |
| --- | --- |
| The release's codec throws at 129 pipelined requests, and the waiting ones got no answer | The gateway counts them itself, answers 128 and then closes in order. With no limit, one read could leave thousands of parsed requests on the heap |
| `shutdownOutput` goes past the TLS handler, so a last answer ended without `close_notify` | The handler closes its output first |
| At a mapped page that the disk cannot supply, optimized code copies nothing, and `InternalError` comes later. In a probe the `catch` worked in the interpreter and the quick compiler, and missed in the optimizing one. So the node stopped and did not mend the file, and meanwhile the window's last block could pass for the new one | The old checksum is wiped first, and the check and a stack trace are inside the `try` |
| The same fault in the post directory stops the node, and its next start would have waited for ever on the read error | The start trims the file there. Its reads are too many and too small to guard |

Nothing was wrong with short reads and writes, interrupts, `force`, the syncs of folders, a map beyond a file's end,
closing a shared arena, half-closed input, a request cut short, or the release of buffers. I did not read Netty's
allocator or its BoringSSL engine.

The same round mended `finish --wait`, which exited with 0 over a shard that had been sent back, and waited for ever on
one that moved just after the command. Keeping the wish for such a shard would free the list copy of the very shard
that had harmed pages, with nobody asked, so the command fails instead.

## Left as it is

- A sector that returns a read error is logged and read from a peer, but not overwritten. The scrub reads
  through the page cache, so it misses damage under cached pages.
- A replay learns headers under the directory's lock at background priority, and a live step can wait for it.
