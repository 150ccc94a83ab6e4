# Feeds without tags

Current, since release 0.12.0, but most pages that miss a set [no longer take the third trip](cold-pages.md). **A row copy is 25.0% smaller than 0.9.3's, and a list copy 11%.** With the benchmark's random ids a row copy takes 48 GB, so it misses the goal of 40. With Snowflake ids it meets it.

## The problem

[Packing](row-bytes.md) had saved 14% of a row copy, and made builds 13% dearer. A row machine at full scale spent 150 CPU-s building and 33 digesting. The list store packed nothing, so two list copies needed 20 machines in each data center.

## The bytes

A throwaway program built one feed shard and one content shard of 30, at a 25th of the full size, from the history and 150 s of traffic. The figures are scaled to a whole copy. A copy that has taken live traffic is larger until its files are merged.

| a row copy, GB | random ids | Snowflake ids | ids from a counter, and users of 31 bits |
| --- | --- | --- | --- |
| nothing packed, as in 0.9.3 | 63.8 | 63.7 | not recorded |
| 0.11.0, and today without hot sets | 55.0 | 45.9 | 37.2 |
| no tags, in the same form | 48.8 | | |
| **lean chunks** | **47.9** | **38.7** | **30.2** |

The other ids were mapped from the random ones: the Snowflake ids have 22 random bits and a clock that is up to 500 ms off, and the counter rises with the posts' times. All three have the benchmark's texts.

| a list copy with random ids, GB | feeds | content | all |
| --- | --- | --- | --- |
| 0.11.0 | 59.9 | 17.5 | 77.4 |
| packed, with tags | 58.3 | 17.5 | 75.8 |
| packed, with no tags | 52.5 | 17.5 | 69.9 |
| **lean chunks** | **51.7** | 17.5 | **69.1** |

Lean chunks add three things to the missing tags. They are up to twice as long, so a row lists its authors half as often. They have no place for a tag. And their first entry, which takes no step in time, does not pay the width of the others' steps.
The benchmark's feeds have about 300 entries, so they gain the most from the length. A much longer feed saves about 0.6 bytes an entry, by arithmetic. Its first chunk stays at 255 entries, or every first page would read twice as much.

## What a tag is worth

A tag saves a page one round trip, but only if the page gathers a post and lacks its restaurant.

| gateways | without tags | verdict |
| --- | --- | --- |
| with hot sets | Almost no page gathers. One that does finds its restaurant in the set, which now keeps them all: 100 MB of 9 GiB | no tags |
| without: turned off, over 24 for reads, or behind hubs | Every page takes a third trip, with half as many calls again. That was 3.5 ms [by the first estimate](standalone-entries.md), and I did not time it | tags |

So both forms stay, and a store node chooses by the cluster file. A tag is only a hint that digests leave out, so copies of both forms can be compared, and no setting can make an answer wrong.
In the simulation, such a page of eight content shards made 16 gather calls in place of 8. Pages still take the third trip while a set fills after a start, and after an operator has turned the sets off. `bench peers` reads its pages straight from a row node, so those take it too.

## The build

Four builds of a feed shard ran in each of four processes side by side, on a busy machine. The shard had 30% of the full size, with 25M entries, and its sorts had 30% of their memory. Each figure is the mean of the last three, which differed by up to an eighth.

| CPU-s of the building thread | build | digest |
| --- | --- | --- |
| 0.11.0 | 7.55 | 1.34 |
| a row fills each chunk from its sorted keys at once, and a delivery touches and copies just its own slots | 6.54 | 1.32 |
| **and the posts are read from a copy in huge pages** | **6.22** | **1.30** |
| the same, with tags | 6.21 | 1.35 |

The wait for a delivery's posts fell from 16% of a build to 5%. Their table has 1 GB at full scale and 350 MB here, so the copy should gain more there. It borrows the cache's memory, and readers go back to the mapped file if the cache wants that.

**A feed shard's build still takes over twice its limit, and digests and content shards are no cheaper.** The five feed shards are four fifths of a row machine's building. No function takes over 5% of that:

| part of a feed shard's build | share |
| --- | --- |
| sorting, packing and writing the rows | 23% |
| merging the deliveries, and reading their posts | 23% |
| joining, sorting and writing the follows | 32% |
| reading the follows again for the cache | 12% |

## The list store

It packs a chunk of 20 entries or more whenever it joins a row's links. Shorter ones stay plain, so most new entries are still put before a link without decoding it.
In one run of `bench node --only list --fraction 0.15 --share 1` beside 0.11.0, live events took 0.86 times the CPU and pages 1.01 times. That machine was busy, and 0.11.0's node had too little memory for all its entries, so I take both for no change.

**It keeps ids whole,** though guessing them from their times gave 62.1 GB with Snowflake ids and 58.9 with a counter. One odd id widens all the others of its chunk. The tests' ids count up, and their entries took under two bytes, so one event for each feed could have made a full store five times as large.
A store with a fixed budget cannot refuse that in time. A row store only writes a larger file.

A follow now takes about 46 bytes there, and an entry 14 besides its links' heads. Half of a follow's bytes are its row's head and index slot, since a followee has only two followers in a shard. That is the next thing to cut.

Of the fault scripts that fill a list store, `deletes_kill_list_nodes` failed once: the status said for a moment that a serving copy had stalled, though no read failed or took over 0.1 s. A second run, made to see which shard that was, passed. I have not found the cause.

## Options that lost

None of these was built, and the gains are arithmetic unless a time is given.

| option | gain | why not |
| --- | --- | --- |
| tags only for a row's first 64 entries | 4 GB of the 6.3 | the posts that a set lacks are the old ones |
| a chunk that is each author's posts, packed once and copied | the row's sort and packing, or a fifth of a build | rows that need two chunks would have to be cut by time and packed again, and every page and merge would merge 40 lists |
| a file's own numbers for followers | 1.8 GB | a hash lookup for each follow in every build, and a table in memory for each file. Short user ids gain nothing |
| packed counters, or smaller filters in the oldest file | 0.25 GB each | the views' lookups are mostly for keys that are absent, and need their filters |
| the compiler's usual inlining | 20.4 s to 19.1 for a full feed shard, and 0.8 s more for the process | it compiles for longer than it saves |
| a collector with huge pages | 20.4 s to 18.7 | it pauses |
| coded texts in the list store | 4 GB | its symbols would outlive deleted texts, and each gather would decode |

## Wrong guesses

- I expected the missing tags to make the quarter alone. They gave 23.5%.
- I expected them to make the build cheaper too. They gained nothing.
- `PartedRoomTest` failed with the smaller entries, and I looked for the cause in the packing. A list node had saved its sizes every five seconds, and reported the old ones after a restart, so a full side took more writes.
  The test had passed only because its store filled just before a save. The sizes are now saved each second while the sides are parted, which narrows that window and does not close it.
