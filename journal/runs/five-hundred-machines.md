# Five hundred machines, in place of a thousand

The plan was all of the data and rates on 1,000 one-core machines. No more than 500 could be had, so **the thousand has still not run.**
Three fifths of the data and rates moved on 488, with no wrong answer and no failed read. The floors for pages, acknowledgements, refused writes and the move's time were all missed.

## The questions

The simulation counts messages, and processes on one machine show that the layout works. Neither says what a message costs a one-core machine,
whether a nearly full list node fits 4 GiB beside its system, or how long loading and the move take when one core does everything.

1. About 90 machines answer those, with a tenth of the data and rates, so that each node has its full share.
2. Only the whole thousand can show what grows with their number: control's load, hundreds of connections on each node, and a page that waits for the slowest of ten.

The flow control and the relays changed after the trials. So a last, short one asks whether the very commit for the thousand still loads fast enough, since that run cannot be repeated.

## The trials

Each had 44 one-core machines and one load machine a side, with two partitions, one content shard and a cut every 400 ms. None reached the end of its final check, and none had a gather wider than one node.

| trial | data and rates | load | move | the east's page p99 over 5 s, after the warm-up |
| --- | --- | --- | --- | --- |
| [three flow controls](../one-core-machines.md#loading-with-rare-cuts) | a tenth | not finished | | |
| the rehearsal, in which a row machine was destroyed | a tenth | 389 s | 164 s | 20 to 67 ms. One log machine lost 0.6 of its core |
| the commit of the run | a fortieth | 64 s | 37 s | 13 to 22 ms |

## The run

`bench --fraction 0.6 --seed 94` ran once at 1adb975a, with the default phases, TLS, the injected latency and 60 ms between the sides. [Its last line](../../results/thousand.json) is kept.
The cluster's machines were taken as they came, and lost 0.045 cores each to their hosts. Of the twelve load machines, three failed a check for stolen time, and I replaced only the worst. Another then lost 1.1 cores on average. I did not time bare messages.

I gave the roles by hand, so that each node had about the data and the messages that it has in `deploy`'s plan for the thousand.

| in each data center | the thousand | this run |
| --- | --- | --- |
| gateways, hubs, log nodes, control | 128, 38, 72, 3 | 64, 23, 42, 3 |
| content in each store | 7 teams of 10 | 4 teams of 6 |
| list and row nodes for feeds | 36, 71 | 22, 42 |

Some things could not stay equal. **It was harder** in that a content node served 1.75 times the keys, and a lost one added a third to its siblings in place of a sixth.
**It was easier** in that a page waited for six content nodes in place of ten, and control had half as many nodes.

An eastern row machine with content was destroyed about 45 s into the move, and was not replaced.

| | measured | floor |
| --- | --- | --- |
| events and pages a second; entries | 180,077 and 12,002; 1.31B | |
| wrong answers, failed reads | 0 of 16.0M, and 0 | 0 |
| refused writes | **36,** each saved when it was sent again | 0 |
| page p50 and p99 | 15.7 and 72 ms | |
| page p99 in the worst 10 s: baseline, move, after | **118, 250 and 289 ms** | 30 |
| ack p50; p99 in the baseline and the move | 37; **362 and 214 ms** | 25 |
| the move | **234 s** in the west, and 155 in the east, which lost the machine | 120 |
| visible in the other data center | p99 1.7 s. The longest took **3.01 s** with the probe's polling, and 3.5 in the warm-up. No probe was given a stale answer | 3 s |
| loading 449M events | 332 s | 8 min for 748M |

[The manual](../../docs/scaling.md#a-thousand-machines) has what each role used. The simulation's mean counts of messages held. Memory and disk fitted, and all nodes were ready within two minutes of their start.

## Why it missed

These are read from the logs and samples of that one run. Nothing was profiled, and no cure was tried.

### Pages

**The miss is no matter of a few bad seconds.** The median second had a p99 of 54 ms, and 947 of the two sides' 960 seconds were over 30.
The budget of 4,000 messages a second keeps a node from falling behind, but it does not keep it quick. Gateways were half busy and content nodes three fifths, and over half of that was outside the process, which I take for the network.
On one core nothing else can run meanwhile: a gateway's loop ran for 0.14 of each second, and waited for the core for 0.23. A page passes a dozen such machines. The last trial, at a quarter of the load, was within the floor.

| the worst window of | its slow pages waited for | likely cause |
| --- | --- | --- |
| the baseline | the gather, 101 ms | not found |
| the move | 284 ms outside the gateway | a starved load machine, since the generator was late too |
| the row store | the gather, 203 ms, in two of the seconds | The three copies beside the lost one had under a fifth of a core to spare |

### Writes

**Log leaders handed over for a starved host 142 times in 500 s.** That rule fires at 15% of stolen time, which a busy one-core machine often reaches for a moment. One partition's lead went round seven times in three minutes.
So a replica probably looks better off just because it does not lead. The refusals whose reason was logged all name a change of leader. Slow writes waited for their commit and in the gateway's queue, and I have not shown how much of that the handovers explain.

### The move

| seconds, by the median node | east | west |
| --- | --- | --- |
| the fetch of content, and of feeds | 80, 79 | 108, 152 |
| sorting the posts, and building the feeds | 6, 20 | 6, 21 |
| building the content | 12 | 12 |

**The west waited for one partition,** the same whose lead went round. Its followers were about 0.7 busy, and were still sending when the others had finished. Row nodes for feeds were 72% idle meanwhile. Four western content nodes fetched for 178 s, for a reason that I did not find.
The log's pace of 0.28 held the east too. Relays could have derived the changes in its place, but do so only where one circle needs all shards.

### An unexplained fault

During the load, one log leader's write to its newest segment failed with "Bad file descriptor", although its channel was open. The replica left Raft, opened its log again and was current 0.6 s later. Nothing was found lost.
Something may have closed a descriptor that was not its own, which could also send a write to the wrong file. I read `Linux`, `Descriptor`, `DirectIo` and `ChannelFile`, and found no such close. It happened on one of 488 nodes, and I have not reproduced it.

## Next

1. Find that descriptor's fault, by tracing a log node's closes during an import.
2. Let a leader hand over only for stolen time that lasts, and that its own load does not explain.
3. Send fewer messages for a page, with a hot set that is split over small teams. Then plan for about 1,500 messages a second on each node that a page passes.
4. Let relays derive the changes when content and feeds have circles of their own.

I also looked for the stray close by tracing every failed `close` in a whole run at the small scale, since a second close of a descriptor would mostly fail. There were two, both of descriptor 4, which no segment has.
