# Cycles between packages

Current, since release 0.12.0. **No package of the product depends on one that depends on it,** and `ArchitectureTest` keeps it so. The harness is the exception.

## The problem

The modules had no cycles, but their packages had eight. A reader could not learn one package before the others, and the largest cycle tied ten packages of the gateway together.
I counted the imports between packages, and searched each cycle for the order of its packages that left the fewest imports pointing backwards. There were only 20 such imports in all.

| cycle | imports that pointed backwards | cure |
| --- | --- | --- |
| ten packages of `gateway` | 10 | `GatewayNode` made the writer and the hot set, which call back into it. `GatewayParts` now holds all three. Routing sees the node as a `Caller`, and four constants and a record moved down |
| nine of `log` | 1 | The replicas' gauges left `LogMetrics` |
| four of `store` | 1 | A copy knows its step only as a `Step` |
| three of `core` | 3 | `Balancer` and `Teams` joined `Layout`, which cannot place a shard without them |
| two of `consensus` | 1 | The calls have a package of their own, `wire` |
| two cycles of `cli` | 2 | `LogPlanner` joined the other planners, and local nodes are started by the main class's name |
| `harness` and `harness.busy` | 2 | Not cured |

## What I left

Nine packages still have over 25 files. The largest in the product is `engine`, with 77. About half of its classes reach each other through `FileRun` and `RowStore`, so any split by topic would make new cycles, and would have to make dozens of classes public.
A shard's phases are still checked by the simulation and not by `Shard.in`. An exception there would stop control for a transition that a table had forgotten.

## A wrong guess

I took the order in which a gateway starts its parts for harmless, and started the writer one task later. That changes every simulated run, and `OverloadTest` then counted 5,022 refusals in its second, where it allows 2,400.
The order is as it was again. But the test's bound evidently holds only for some runs, and I did not find out why the refusals bunch in others.
