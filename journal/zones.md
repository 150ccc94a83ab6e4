# Zones

Current.

## The problem

Release 0.9.3 knew nothing of failure domains. A stress test on real processes showed two ways in which one lost zone broke a data center.

- Nine machines in three zones were listed zone by zone. `deploy` gave each role neighbouring lines, so all log and control nodes landed in one zone. When that zone was lost under about 3,000 events a second, 90 acknowledged events were gone after the refill, in both of two runs.
- A partition's seats went to three neighbours in a ring of log nodes. Such a ring survives the loss of every zone only if its length is a multiple of three. With four log nodes, no order of the hosts file was safe, and the full scale has eleven.

So advice on the order of the lines could not have been enough. Kafka has `broker.rack` for the same reason.

## The rule

One rule serves both the log and the row store: **two replicas of every group are outside any one zone.** A Raft group needs two for its majority. A shard can be read from one copy, but a verification and a cutover need two.
`ZoneRisk` and `ZoneShortage` state the rule once, and `deploy`, the guard on edits of the file, `zones check` and the alert's gauge all ask it.

They tell apart shortages of machines, such as log nodes in only two zones, from bad places, such as two seats in one zone. The first kind needs new machines, so commands refuse to cause it. The second kind is mended by moves.

## The log's first seats

Raft knows a seat by its founder's number, and the founders were computed from the file.

| option | why not |
| --- | --- |
| Compute the founders from the zones | Naming the zones of a running cluster would silently give its groups other members, on nodes that have none of their data |
| Start as a ring, and move the seats at once | A new cluster would be unsafe at first, and an empty cluster would begin by copying logs |
| Order the file's nodes so that the ring is safe | It is impossible for four, five or eleven nodes in three zones |
| **Write the first seats into the file** | Built, as `first_seats` in the log's plan. It is written only where the ring is unsafe, and running nodes refuse to see it change |

A plan that is safe does not make the way there safe. From seats in zones a, b, c to other nodes in b, a, c, the old order of moves would first put two seats in b. `LogSeats.next` now takes the move that leaves the most zones. Sets of three nodes in different zones are the bases of a matroid, so between two of them there is always an exchange that keeps three.

## Row teams

Control's records hold the row copies' places, so naming zones moves none. The first placement and the rebalance now share one `Balancer`. What had to be chosen was how nodes form teams. The figures are the fullest node's share of one copy, and follow from the counts.

| option | 3 zones of 4 | 4 zones of 3 | 5 zones of 3 | why not |
| --- | --- | --- | --- | --- |
| Each zone belongs to one team | 1/4 | 1/3 | 1/3 | The fullest node has up to two thirds more than it must |
| No teams: a flow problem for each shard | 1/4 | 1/4 | 1/5 | Shards would have many different sets of nodes, and a page makes one call for each set |
| **Line the nodes up by zone, and cut the line into teams** | 1/4 | 1/4 | 1/5 | Built |

This is McNaughton's wrap-around rule from scheduling. A zone that reaches from one team into the next takes the last shards of the first and the first shards of the second. A zone with more than its share of the nodes forms teams of its own, so no team consists only of a zone that earlier teams have used up. The teams can therefore choose one after the other, and never reach a dead end.
With three zones a team is simply a zone, and it stays so through every change. With more, a new node can shift a neighbour into another team. A node keeps the shards that it has whenever it can, whichever team it had them in, so copies that were in different zones by chance do not move.

Store nodes derive from the teams which follower they replay from, so that a shard's copies are separate builds. They had taken a node's team from its rank in the file. With three nodes in each zone, listed zone by zone, that would have put all copies of a shard on one side, so they now ask the layout for the teams.

List copies cannot move, and their places come from the file's order. So `deploy` writes the list nodes of the zones in turn, and nothing changes for a running cluster.

## Without named zones

The obvious spread gives a role every third line. That mends a file that is written zone by zone, and breaks one that is written in turn, which was the safe order in 0.9.3. `LineSpread` therefore trades roles among equal machines until each role is even over the file's thirds and over the lines' remainders by three. For nine machines that is a Latin square.

## What is refused

Machines in two zones are refused, and so is a data center in which only some lines name a zone. A warning would have let an operator believe in a promise that does not hold. `zones name` takes any zones, since they are facts about machines that already run.
After the loss of a zone an operator may have only two, so `nodes drain`, `nodes replace` and `reshard` have `--accept-zone-risk`.

The guard on edits first excused any role that was unsafe already. A review found that a cluster in two zones could then be drained to one, or resharded onto one. It now compares each set of nodes with itself, by its number of zones. The check also judged row stores that a second move had left, which kept the alert on for ever, and now judges only those in use.

## How it is tested

Property tests draw three to six zones of uneven sizes, and then deploy, join, reshard, add, drain, name and mend. They check every step of every seat's move. The simulation loses a zone with its disks while no failed call is excused after the failover, and also loses zones in storms and beside each procedure. The same machines fail that test if the file does not name their zones.
