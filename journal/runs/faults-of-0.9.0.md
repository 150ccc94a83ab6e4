# Fault runs on the way to 0.9.0

## The method

Each run had real processes on four busy cores, and often two faults at once. Purges followed each other throughout, and clusters with a list store got random commands of the move.

The load is `faults/lib/towns_lib.py`, which shares no code with the product. A *town* is eight users and three restaurants that only one thread writes for, so its model knows the saved events exactly.
A read in its session must equal the model. A read without one must show an actor all their own writes, and show others an ever longer beginning of them.
It also sends repeats, conflicts, and one identity to both sides at once. At the end it reads every feed on each store, and compares the export with what was saved.

It does not judge delays, refreshes, `Feedshift-Behind` or epochs. No error was planted to test it. Writes stopped before each loss of a side, so no refill had unmirrored events to save.

## The runs

None of these gave a wrong answer, and no node ended by itself.

| commit | aim | faults | events |
| --- | --- | --- | --- |
| 5f4dd7ef | a rolling upgrade from 0.7.0, then a refill after purges | 8 restarts, a refill and a wipe | 29,000 |
| 5f4dd7ef | one of three list nodes lost as a move starts | 20 | 38,000 |
| 5f4dd7ef | erasure in an archive of 250 MB, with old disks, hot sets of 1 MiB and a refill of each side | 7 | 68,000 |
| 650807da | a clean restart beside a dead peer, and then a second start from a copy of the stopped folder | 6 rounds | 31,000 |
| e5f68159 | `likes` and `graph` from the start | 11 | 27,000 |
| 4e17eb36 | both views enabled among faults, then a refill | 11 | 49,000 |
| 17911524 | log nodes drained and filled again all the time, with 51 replicas closed | 14 | 28,000 |
| 17911524 | a lone data center with views, resharded from 4 to 7 to 3 shards, with rollbacks before and after `finish` | 20 | 38,000 |
| 17911524 | a lone side gains views, changes a log node, reshards, restarts as a whole, and is joined by the west | that restart | 26,000 |
| 6508335a | a rolling upgrade from 0.8.0 | 8 restarts | 20,000 |
| 75b7b1ca | moving seats, views, an archive, emptied and old disks, and a refill of the side whose seats had moved | 6 | 51,000 |
| 1adb975a | split shards on six row nodes, with views, beside bulk writes of 415,000 further events | 7 | 12,000 |

One more run, on 04f6c31e, used the recording checker of [the last release's runs](faults-of-0.8.0.md), which also judges refreshes, freshness and epochs. It passed with 15,600 events and 15 kills, wipes and cuts.

In `dev`, lists of 25,000 likers, followers and followed users were exact with equal times, after nearly all were turned off, and after a kill. Seven kills during its very first start did no harm.

## Three bugs, all fixed

**A bulk write ended a gateway that had just started, in a cluster without list nodes.** Until a gateway has fetched a cut, it assumes the list store's epochs, and `FanOutSampler` took the first node of that empty route.
A client that retried 500 events ended `dev` of 0.8.0 at each of six starts. `faults/overload/bulk_write_ends_a_gateway_that_starts.py` shows it, and passes there with small batches.

**Two sides that abandoned each other in a partition both served after the heal,** without each other's events and without `Feedshift-Behind`. `Pairing` stopped listening to a peer that it had abandoned.
`faults/refill/sides_that_abandon_each_other_both_serve.py` failed twice on 6508335a, passed there with one `abandon`, and passes on 04f6c31e. The bug was in no release.

**`purge` could not be used with one data center.** In 0.8.0 it asked for `--dc`, a flag that it lacked.

## Seen once, and not explained

On 650807da, a node was stopped with SIGTERM just after a peer was killed, and three seconds after a cut between them had ended. At its start, two of its four groups waited for the dead peer, as if they had no receipt.
Eighteen further tries without the cut all went on. It costs an outage until the dead node is started, as before receipts.

## A purge slows as seats move

The last run's final purge took about 67 s in the east, whose seats had moved many times, and 21 s in the west. The likely cause is that each holder also passes over the archive objects of all former holders.

## Where the features meet

These runs combined the new features. None lost an event or gave a wrong value. Those without towns compared only counters.

| commit | steps | check |
| --- | --- | --- |
| 1adb975a | `likes`, a log node added and another stopped for good, a second move, a wipe and refill of the west before `finish`, and a rollback | towns, 10,700 events |
| 1adb975a | each side in turn is killed under writes, abandoned and refilled, with purges in between | sessions that resend after their 409, 6,500 events, and a search of the disks for deleted texts |
| e99b1029 | the west moves all its seats while the east is down, is abandoned, loses four of its six disks, and is refilled | all 270 unmirrored events came back |
| e99b1029 | the east goes back to old disks, is vouched for, abandons the west, and refills it | both sides' events came back from the west's old logs |
| e99b1029 | two added log nodes of a lone side lose their disks, and one starts with `--new-cluster` | all 1,000 events were kept |
| e99b1029 | a second move on both sides, with rollbacks, moving seats, views and purges, under 13 faults | towns, 14,300 events |
| 21038ff5 | a lone side gives up a second move's target, gains views, changes a row node, and is joined by the west | towns, 5,700 events |
| 21038ff5 | the first move, once under 14 cuts and pauses, and once under 8 kills, stops and wipes | the recording checker, 13,700 events |

They showed four more bugs, and none needs a fault. Each script's control leaves the trigger out, and passes.

| what happened | cause | script in `faults` | state |
| --- | --- | --- | --- |
| A lone east gave 503 to every read once it had the file of a join, and `nodes restart` waited for its gateways | Since `abandon`, a gateway went by the newest file to tell whether it was alone. But it decided only at its start whether to sample the other side | `joined_cluster_file_stops_the_lone_sides_reads` | fixed in 21038ff5 |
| `views enable` failed once a drained log node was stopped | It asked every log node in the file | `view_cannot_be_enabled_after_a_log_node_is_drained` | fixed in 21038ff5 |
| A refill turns off a view that only the refilled side had | `Refilling` takes the survivor's views alone | `refill_turns_a_view_off` | open |
| After a second move is rolled back, `migrate verify` cannot verify the store that serves | `Controller` gives that command only to the target | `source_of_a_second_move_cannot_be_verified` | open |

## Not tried

- A move that is large enough to sort on disk or to share relays, and any load near the peak. The heaviest run saved about 4,500 events a second.
- Copies from siblings under a control leader of 0.7.0. The upgrade run wiped no node until it had ended.
- A second move beside nodes that lack its cluster file.
- Views on a list store that is nearly full, and a drain that leaves more replicas on a log node than its heap was sized for.
- `refill` in a lone data center, a join or a second move with an archive, and chains of refreshes across `abandon`.
