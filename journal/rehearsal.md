# Cold code, and why nodes do not rehearse

No longer current: nodes [do rehearse now](bugs/first-reads-of-a-cluster-are-slow.md), in another way.

A row node served its first read at the cutover, interpreted, and a new gateway met peak traffic the
same way. In release 0.2.0 both first read thousands of pages from themselves. That is gone: it needed
its own calls, port, token and sample of posts, and it skipped the small heaps and new clusters whose first
seconds are the worst.

## What it gained

`bench --fraction 0.003 --page-factor 6`, all nodes on 8 cores of a shared machine at a load of 23 to
33. One run each, so this shows a direction and no more. It was never measured on separate machines.

| | without | with |
| --- | --- | --- |
| seconds of traffic until east's median page is under 10 ms | 8 | 4 |
| page p99, first 5 s of the baseline | 721 ms | 219 ms |
| page p99, first 5 s on the row store, and the next 5 | 55, 21 ms | 29, 9 ms |
| longest delay of a read by a cutover | 46 ms | 22 ms |
| the move | 8.8 s | 9.5 s |

## An archive of classes did not replace it

A new local cluster on three cores breaks "reads served" in `chaos`. I guessed that loading and linking classes was the cause, which is what JDK 25's AOT cache saves.
So I archived all 14,000 classes and lambdas of such a run, with `-XX:+AOTClassLinking`. That is the cache without its method profiles, which these nodes' only compiler, C1, does not use.

Each line is one run of 7 s with no fault, on a shared machine at a load of 35 to 42.

| 19 processes and the load generator | of about 2,100 reads, late or failed |
| --- | --- |
| three cores, before the gateway had several loops | 717 |
| three cores, and only C1 in the load generator | 582, 938 |
| and the archive | 980 |
| and the archive, compiling five times sooner | 767 |
| and no archive, with threads waiting for their compilations | 1,161 |
| six cores, with none of these | 2; the median call took 334 ms at first, and 26 ms after 5 s |

The three cores were full for as long as the traffic ran, which in a longer run was 40 s. In the first 6 s, 58% of the time was in Java code, interpreted or compiled, 20% in
the compiler, and about 7% in the rest of the JVM. The cache holds no compiled code, so it can save only part of that 7%. The nodes also used about one core while they had no traffic.

So there is no cache, and **the fault is open**. Its effect on a row node's first cutover, with the optimizing compiler, was not measured. Next to try are the idle cost, and fewer processes on a small machine.
