# Upgrades

Partly outdated: [one cluster version](cluster-version.md) now says which releases may run together, and `UpgradeIT` runs docs/upgrading.md.

## The problem

After 0.1.0 many messages changed, while the protocol's version was still 1. Records had no lengths or tags, so an old and a new
node would have read each other's bytes as other fields, and not always noticed. Raising the version alone would have cut the data
centers off from each other for the whole upgrade, and the next change to any message would have needed the same again.

## From 0.1.0

| option | |
| --- | --- |
| refuse version 1 everywhere | The simplest. But the upgrade is then a partition, for as long as one side takes to replay its log, and sessions cannot change sides |
| translate every message | A rolling upgrade, but new row nodes would have to build rows from an old log node's changes, which no longer say enough |
| **version 1 only between the data centers** | Six calls cross, and none has changed. Each data center stops once, and the other carries the traffic |

The server speaks first, and 0.1.0 hangs up on any frame that is not marked as version 1. So a new server cannot announce itself there. It adds its version to the
end of its nonce, which 0.1.0 signs without looking. That also keeps anyone between two new nodes from forcing version 1.

A caller queues requests while it connects, before it knows the version. Those for the other data center are kept in both encodings until then. The
calls that 0.1.0 lacks (`introduce` and those of a refill) are refused without being sent. Control then serves unpaired, as during a partition,
and the two sides pair when the second is upgraded.

The shapes of the six calls were read from the classes of 2d98a11 by reflection, and `MessageShapesTest` compares today's with them.
`OldReleaseTest` plays 0.1.0's side of the handshake byte by byte.

### On real processes

Each run started a local cluster of 2d98a11 under the fault run's traffic, at about 150 calls a second, with cursors and sessions that change sides. It stopped the
west, started it on 0.2.0, ran mixed for 30 s, and did the same to the east. The history checker then checked every answer, and final reads of everything.
Only the stopped side's outage was excused, so the mixed time had to meet the 3 s of freshness in both directions. The machine was
overloaded by other work, with a load of 80 to 120 on 32 cores.

| state at the upgrade | build | west, east back in | answers checked | wrong | calls while mixed | of those, failed | calls to the other side during the outages | of those, failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on the list store; moved afterwards | 5de25c5 | 14 s, 20 s | 18,196 | 0 | 4,434 | 0 | 2,129 | 0 |
| moved; rolled back afterwards | 5de25c5 | 23 s, 19 s | 20,387 | 0 | 4,251 | 0 | 2,584 | 0 |
| finished, list nodes gone | 5de25c5 | 13 s, 12 s | 16,732 | 0 | 4,262 | 0 | 1,605 | 0 |
| the same, row nodes 30 s late | 5de25c5 | 38 s, 37 s | 22,968 | 0 | 4,291 | 0 | 5,188 | 0 |
| moved; rolled back afterwards | 6c49f3d | 23 s, 18 s | 20,684 | 0 | 4,292 | 0 | 2,522 | 0 |
| finished, row nodes 30 s late | 6c49f3d | 46 s, 45 s | 25,067 | 0 | 4,523 | 0 | 6,112 | 12 |

All twelve failed calls carried a session. Such a read gets 503 while what it has written or seen is only on the stopped side, and these runs did not send the
traffic away before the stop, as the steps do.

The late row nodes stand in for a long replay. The worry was that a side which takes writes but has no store would make no cuts, so that
the other side's reads would fail for want of fresh events. They did not. These clusters held a few thousand events: the time to upgrade a large one was not measured,
and nor was an upgrade in the middle of a move.

## The steps are a test

The steps of 0.3.0 were never run in their order. The first made client files with the old command, which put the new S3 keys into them. And `nodes restart` skipped
serving list nodes, whose reports the new control misread, so they died as they filled. `UpgradeIT` now builds the old release from its commit, and runs the changelog's own commands.

For the list nodes, control could have gone on understanding every older report. That keeps code for old programs, and cannot give an old node a limit that it lacks. So they are restarted first,
at the price of sending the apps to the other data center meanwhile.

## From now on

Messages must be able to gain fields. The candidates were Protocol Buffers and a 32-bit length before each record of the existing codec. Commit b78ccd8 has the
benchmark, in `runtime/codec-bench`. A figure is the processor time to write and read one message, as the median of 15 rounds on that busy machine, so a fifth either way is noise.

| message | bytes | 0.1.0's codec | with lengths | protobuf-java 4.34 | protobuf, read in place |
| --- | --- | --- | --- | --- | --- |
| a page's gather | 12,449 | 5.9 µs | 6.3 µs | 15.1 µs | 12.3 µs |
| a feed's row | 1,432 | 3.1 µs | 3.0 µs | 5.6 µs | 6.9 µs |
| an append of 4,000 bytes | 4,008 | 0.33 µs | 0.31 µs | 0.58 µs | 0.31 µs |
| garbage for a gather and a row | | 20 KB | 20 KB | 87 KB | 68 KB |

The fifth column copies into the arrays that the roles use. The last, from a second run, leaves the values in protobuf's own objects, as a rewrite of the roles could.
The sizes on the wire differ by under 1%.

Protobuf costs a page about 11 µs more and four times the garbage. That is small beside a whole page, but it buys little: the record codec stays for stored
files whichever is chosen, and every message would be described twice. **Lengths won.** They cost nothing measurable, and a few dozen lines.

What is given up is that fields can only be added at the end, and are not passed on by a node that skips them. One trap showed on the way: the kinds of a sealed
type were numbered by name, so a new kind renumbered the rest. Messages now name a kind by a hash.
