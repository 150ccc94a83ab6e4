# Relays that nobody waits for

Current. It replaces the lock step of [relays](relays.md), and the substitutes of [the-log-sends-bytes](the-log-sends-bytes.md#a-relay-that-is-absent-or-behind). [The runs](runs/what-holds-the-fetch.md) have the methods.

## The problem

In [the full run of 0.11.0](runs/where-the-time-goes-in-0.11.0.md), two starved row machines made the other thirteen fetch for 96 s in place of 71. The cause was by design. A relay loaded a chunk only when its own replay got there.
A node that trailed could pass chunks on to one substitute, but only while the others had the memory to keep its parts, which was about one second of the fetch. Past that, all waited for it.

Probes showed that the lock step also hurt with no slow machine. Nodes reach a chunk some hundred milliseconds apart, and a relay called itself behind after 200 ms. So a third of all chunks were first waited for, and then passed on.

## The options

| option | for | against |
| --- | --- | --- |
| leave the slow node to the log | It existed, after a wait of 3 s | The log scans the rest again for each such node, and that slows the circle too |
| let it copy a sibling's files afterwards | no new state | Its copies come a minute later, and the move has only two builds of those shards |
| let it read a sibling's spool | The sibling has the very same changes | A spool has no index of chunks, and a build frees it |
| **relays keep its parts on their disks** | The log sends nothing twice, and the slow node goes on at its own speed | Each such part is written and read once more. A node at half speed costs each of 14 relays about 300 MB |

With those files nobody needs to keep step, and the rest became simpler.

- A relay loads a chunk on anyone's request. No request waits for a relay's own replay, so the timers for that are gone.
- A hash of the chunk orders **all** the nodes, and everyone asks in that order. One substitute was not enough, since it may trail too. The first two are those of 0.11.0, so a circle can mix the releases.
- A node refuses while 16 chunks for which it was the first choice still lie ahead of its own replay. It remembers each refusal, so all who ask end up at the same relay. The quickest nodes then relay the most, which slows them, and that evens the circle out.
- A node that reaches its own turn loads the chunk for everyone only if another node may still want it. Otherwise one that came long after the rest would take in and derive all events.

## The gain

`RelaysTest` has nine nodes and 1,000 chunks, which take 8.5 s with no slow node.

| | 0.11.0 | now |
| --- | --- | --- |
| one node needs 30 s: when the others end | with it, by design | **under 9 s** |
| one node at half speed, where relaying is half of the work: when all have ended | 25.2 s | 23.0 s |
| one node nearly stands still, and then catches up: what the log sends, in copies | up to 1.5 | 1.08 |
| one node dies, and starts again from nothing | 1.28 | 1.21 |

On separate machines, at two fifths of the data:

| | the others' fetch | the slow node's | cutover |
| --- | --- | --- | --- |
| 24 row machines | 18 to 21 s | | 52 s |
| the same, with 7% more data and one node stopped for half of its time | 16 to 18 s | 16 s. Its builds ended at 40 s, and most others' at 25 to 35 | 53 s |
| 12 row machines | 31 to 39 s | | 73 s |
| the same, with one node stopped like that, and another that lost 59% to its host | 31 to 35 s | 35 and 53 s | **94 s** |

The second move of each pair ran on warm code, which flatters it by a second or two. **In the last row both slow nodes held the same shards,** so the cutover waited for the quicker of them. No design of the fetch mends that, since such a node needs twice the time for its builds too.

## What failed

- **Counting every chunk that a node was asked for ahead of its replay.** Refused chunks go on to the next node and count there too, so each refusal brought more about. With 24 nodes, a chunk was refused about four times for each caller, and a few nodes relayed nearly all.
  Counting only first choices, and 16 of them in place of 8, cut the refusals to about a tenth.
- **A relay that is cut off from the log** took on one chunk after another, and each cost the circle 6 s: 43 s in all in the test. It now takes on none ahead of its own replay while the log keeps it waiting, and the test takes 13 s.

## What is left

- The slowest nodes still asked the log for up to 530 chunks of a side's 3,900, when both were far behind. A relay drops parts that its disk does not take in time. I did not check that this was the cause.
- A relay's file is freed only as a whole. A node that trails by more than a sixteenth of the relays' free disks turns to the log for the rest.
