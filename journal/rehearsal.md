# No cold code at a cutover

A row node served its first read at the cutover, interpreted, and a new gateway met peak traffic the
same way.

## Options

- **Gateways send shadow reads to the row store.** The most faithful, but it adds calls to every page
  during the move, and answers from a store that does not own the shard would reach a gateway.
- **Call the read code directly.** It leaves the socket and codec cold.
- **The node calls itself**, under methods that it answers for nobody else. Chosen. They differ from
  the real ones in values and not in branches, so that compiled code is not thrown away. For the
  same reason the gateway finds an epoch's store in a table. I did not trace deoptimisations.

A row node holds its digests back for up to 3 s, and goes on until it has read 7,000 pages or serves
a shard. A gateway reads up to 12,000 pages from itself once the cluster has data, which warms the
list nodes and the log too, and stops when clients come. Neither happens without the optimizing
compiler, or with fewer than 10,000 posts.

## Measured

`bench --fraction 0.003 --page-factor 6`, all nodes on 8 cores of a shared machine at a load of 23 to
33. One run each, so this shows a direction and no more.

| | without | with |
| --- | --- | --- |
| seconds of traffic until east's median page is under 10 ms | 8 | 4 |
| page p99, first 5 s of the baseline | 721 ms | 219 ms |
| page p99, first 5 s on the row store, and the next 5 | 55, 21 ms | 29, 9 ms |
| longest delay of a read by a cutover | 46 ms | 22 ms |
| the move | 8.8 s | 9.5 s |

The cores were full, so a gateway got through about 2,000 pages before traffic came, and a row node
1,100 to 1,700. Neither reached its goal. Small writes are not rehearsed, since they would be saved.
