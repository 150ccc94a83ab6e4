# Where the docs promised less, or disagreed

A record of release 0.6.0. The [guarantees](../docs/guarantees.md) are today's.

A model that wrote none of the code listed 51 such places in release 0.4.0. This is their state in 0.6.0. **Open** is in the README's known issues.
A **limit** is one that the docs state, and that no design avoids or the specification allows.

| | the docs said | state |
| --- | --- | --- |
| W1 | page p99 misses 30 ms | open: only the benchmark shows it |
| W2 | the guards allow pages far slower than 30 ms | limit: they catch a harmful store, and do not set the target |
| W3 | a move slows acks by 5 to 6 times | [mostly fixed](bugs/move-slows-acknowledgements.md). The target of 1.25 times is still missed, which is open |
| W4 | a full list store refuses writes in a move | open, though [no design avoids the end itself](bugs/full-list-store-refuses-writes-in-a-move.md) |
| W5 | a cluster's first reads may take over a second | [fixed](bugs/first-reads-of-a-cluster-are-slow.md), and the exception is gone |
| W6 | a starved list machine fails its side's reads | open: only the benchmark shows it |
| W7 | shards wait for a lost list copy, for up to 30 s | limit: the list store does not survive a node's loss |
| W8 | events are lost with two disks, or a whole home | limit |
| W9 | own writes need a viewer and the same side | limit: the specification's rule |
| W10 | a catch-up may be behind, and says so | limit: the specification's rule |
| W11 | no order across homes; a refill reorders actors | the first is the specification's rule, and the second [is fixed](bugs/refill-reorders-actors-abroad.md) |
| W12, W28 | never backward holds within a side, and not after a wrong `vouch` | limit |
| W13 | rival contents both count | limit: the specification's rule |
| W14 | shards cut over together | limit: each has its own epoch, and `--shards` moves them one by one |
| W15 | full scale is one run, and 1,000 machines are simulated | still so, and the docs say it |
| W16 | a side that restarts as a whole waits for the other | limit: the other choice is a wrong answer |
| W17, W21 | a full list store refuses every writer, and a parted side keeps half of its room | as W4 |
| W18 | a slow catch-up becomes an outage | [fixed for a surge](bugs/heavy-live-writes-in-a-partition-fail-reads-abroad.md), and open for small writes and steady traffic |
| W19 | a slow other side counts as parted | limit: it cannot be told from one that is down, and answers say that they are behind |
| W20 | an overloaded gateway, or a side with a full list store, stays ready | limit: both still answer reads rightly and fresh, and taking them out would only add load elsewhere |
| W22 | costly readers refuse each other | [fixed](bugs/costly-reader-fails-others.md): feeds take turns |
| W23 | a rollback waits for list nodes that are down or too small | limit, since [references are used first](bugs/rollback-cannot-fit-what-the-list-store-held.md) |
| W24 | row copies serve unproven, or against the list copy | [fixed](bugs/wrong-rows-serve-on-beside-a-right-list-copy.md). A limit remains [where there is no list copy](bugs/rows-take-over-without-a-witness.md) |
| W25 | a refresh can skip posts in silence | [fixed for an unfollow](bugs/refresh-skips-a-post-after-an-unfollow.md). It is a limit when both clocks are over 25 s fast, since nothing else tells the time |
| W26 | a `top` may get 400 in an upgrade | only from 0.2.0. Version 3 of sessions waits until no gateway is older |
| W27 | a session can get 409 | limit: its events are lost, and 503 would never end |
| W29, W30 | a `read` token exports, and deleted texts stay in the log | limit |
| W31 | some cut backups cannot be noticed | limit: those of 0.1.0 and reformatted ones have no stamps |
| W32 | `recent_identities` and the restore call relax the rules | limit: both are the operator's choice |
| W33 | `1.2e9` is refused | limit: a float may have lost digits |
| W34 | a log node refuses a foreign folder | limit: the other choice is a wrong answer |
| W35 | a restarted replica needs both peers | limit |
| W36 | a repeat that needs the archive can get 503 | [fixed for a change of leader](bugs/write-that-needs-the-archive-fails-at-a-change-of-leader.md), and a limit while the archive is down |
| W37 | a catch-up may take 9 s, or 10 | 9, as in the code, which keeps the specification's 10 |
| W38 | a full list store takes deletes, or does not | each page now says that they too end, within the reserve |
| W39 | a hold may last for ever | while the list store has room |
| W40 | `migrate limit` caps every backfill | it gives way to an outage and to a list store that is about to fill. It also paces a rollback |
| W41 | a stop lasts until the operator acts | with one exception, which is now named as such |
| W42 | what `pause` stops | the backfill, the verification and the cutover, but for the verification of a rebuilt copy |
| W43 | nothing waits for the other side | no live write does |
| W44 | only the heavy caller is refused | the full list store is named as the exception |
| W45 | which identities get 409 | a partition's share of the last billion, as in the specification |
| W46 | a refresh loses nothing in a partition | it misses nothing unnoticed, and may get 410 |
| W47 | whether a move can fill the log's disk | it cannot. Nodes that share a disk wait for room midway |
| W48 | a stolen cluster file gives no token | it gives what a node can do, and a local one has the tokens |
| W49 | the version of cursors | the index had been put right, and now has sessions of version 3 |
| W50 | a refresh's URL | 20 KB, and 12 bytes for each partition |
| W51 | how many list copies there are | one, but for the content in large clusters |
