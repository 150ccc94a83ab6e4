# What each call cost in release 0.2.0

[The manual's page](../../docs/call-costs.md) describes the two sizes. The optional views were timed later, when they were added.

```sh
FEEDSHIFT_JAVA_OPTS=-XX:TieredStopAtLevel=4 bin/feedshift bench calls --memory-gb 8
```

One run at commit b1a93a1, with all 18 nodes and the client on 16 cores of a 32-core AMD EPYC virtual machine. The option gives small heaps the optimizing
compiler. Other work shared the machine, whose load was 12 to 39, so take a ratio from 0.5 to 2 as noise.

A read or write is the median of 5 to 101 calls, one at a time. A follow, an unfollow and each operation were
timed once. Each call to the row store includes 2 ms of injected latency, and a page makes two. A page has 50
entries unless it says 200.

| call | 1x, ms | 10x, ms | ratio |
| --- | --- | --- | --- |
| start an empty cluster | 6,563.8 | 7,442.1 | 1.1 |
| load the posts | 5,409.6 | 17,522.6 | 3.2 |
| read the large feed to its end, 200 a page | 3,082.0 | 14,394.0 | 4.7 |
| write one event | 4.6 | 2.6 | 0.6 |
| write a batch of events | 7.6 | 168.3 | 22.1 |
| /healthz | 0.4 | 0.2 | 0.5 |
| /readyz | 0.5 | 0.2 | 0.3 |
| /metrics | 2.9 | 2.6 | 0.9 |
| the move's status | 1.8 | 1.0 | 0.5 |
| the list of nodes | 3.8 | 2.7 | 0.7 |
| list store: page of a small feed | 1.9 | 1.4 | 0.8 |
| list store: follow the large author, until read | 8.5 | 7.4 | 0.9 |
| list store: page of the large feed | 1.9 | 1.5 | 0.8 |
| list store: 200 entries of the large feed | 2.3 | 1.8 | 0.8 |
| list store: last page of the large feed | 2.6 | 1.9 | 0.7 |
| list store: unfollow the large author, until read | 7.9 | 6.7 | 0.8 |
| list store: page after the unfollow | 2.2 | 1.4 | 0.6 |
| list store: follow the tied author, until read | 8.7 | 6.2 | 0.7 |
| list store: second page of tied posts | 2.8 | 2.1 | 0.8 |
| list store: unfollow the tied author, until read | 7.9 | 9.3 | 1.2 |
| list store: the large author's posts | 1.9 | 1.5 | 0.8 |
| list store: the large restaurant's feed | 1.9 | 1.3 | 0.7 |
| list store: page of long texts | 3.2 | 11.9 | 3.7 |
| list store: 200 long texts | 6.3 | 41.1 | 6.5 |
| list store: one long post | 1.8 | 2.6 | 1.4 |
| list store: a user's counters | 1.0 | 0.8 | 0.8 |
| list store: a restaurant's counters | 1.1 | 1.0 | 0.9 |
| list store: a post's counters | 1.1 | 1.1 | 1.0 |
| list store: a batch of counters | 1.2 | 1.6 | 1.3 |
| list store: refresh with 10 new posts | 1.5 | 1.2 | 0.8 |
| list store: the popular restaurant's rating | 1.1 | 0.8 | 0.8 |
| list store: whether one follows the popular user | 1.4 | 1.0 | 0.7 |
| move | 7,172.6 | 12,148.1 | 1.7 |
| row store: page of a small feed | 6.0 | 6.3 | 1.0 |
| row store: follow the large author, until read | 17.4 | 19.4 | 1.1 |
| row store: page of the large feed | 6.2 | 6.2 | 1.0 |
| row store: 200 entries of the large feed | 6.7 | 6.6 | 1.0 |
| row store: last page of the large feed | 9.1 | 9.2 | 1.0 |
| row store: unfollow the large author, until read | 14.9 | 12.9 | 0.9 |
| row store: page after the unfollow | 6.4 | 6.2 | 1.0 |
| row store: follow the tied author, until read | 15.7 | 15.7 | 1.0 |
| row store: second page of tied posts | 8.8 | 9.1 | 1.0 |
| row store: unfollow the tied author, until read | 13.1 | 12.6 | 1.0 |
| row store: the large author's posts | 6.1 | 5.9 | 1.0 |
| row store: the large restaurant's feed | 6.1 | 5.7 | 0.9 |
| row store: page of long texts | 9.9 | 25.8 | 2.6 |
| row store: 200 long texts | 14.2 | 93.4 | 6.6 |
| row store: one long post | 6.4 | 8.9 | 1.4 |
| row store: a user's counters | 3.6 | 3.3 | 0.9 |
| row store: a restaurant's counters | 3.5 | 3.2 | 0.9 |
| row store: a post's counters | 3.7 | 3.2 | 0.8 |
| row store: a batch of counters | 3.9 | 3.8 | 1.0 |
| row store: refresh with 10 new posts | 6.4 | 5.7 | 0.9 |
| row store: the popular restaurant's rating | 3.9 | 3.3 | 0.8 |
| row store: whether one follows the popular user | 4.1 | 3.2 | 0.8 |
| verify | 921.5 | 1,401.4 | 1.5 |
| roll back | 163.4 | 149.1 | 0.9 |
| rebuild the list store and roll back | 561.9 | 3,750.7 | 6.7 |
| export | 779.9 | 3,076.9 | 3.9 |
| restart the cluster | 9,760.9 | 20,936.7 | 2.1 |

The [optional views](../../docs/views.md) were timed in a smaller run, `bin/feedshift bench calls --posts 2000 --memory-gb 6`, on four cores of that
machine. The popular post and user have 200 and 2,000 likers and followers in it.

| call | 1x, ms | 10x, ms | ratio |
| --- | --- | --- | --- |
| build both optional views | 4,731.7 | 5,803.7 | 1.2 |
| row store: the popular post's likers | 6.5 | 6.2 | 1.0 |
| row store: the popular user's followers | 6.3 | 5.8 | 0.9 |
| row store: whom a user follows | 6.2 | 5.8 | 0.9 |
| row store: the popular post with its likes | 6.7 | 5.7 | 0.9 |
| row store: page with its likes | 9.0 | 9.4 | 1.0 |
| row store: a batch of totals | 6.3 | 9.7 | 1.5 |
| list store: the popular post's likers | 6.1 | 3.3 | 0.5 |
| list store: the popular user's followers | 5.0 | 2.5 | 0.5 |
| list store: whom a user follows | 4.0 | 3.6 | 0.9 |
| list store: the popular post with its likes | 2.9 | 3.2 | 1.1 |
| list store: page with its likes | 3.8 | 5.1 | 1.3 |
| list store: a batch of totals | 3.4 | 6.5 | 1.9 |

## What grows

- **One row grew more than tenfold:** a batch of ten times the events took 22 times as long. At 10,000 events it counts as an import, which is paced.
- **A refresh, a rating and a `follows`** cost the same at either size, within the noise. A rating is kept as a sum, and a follow is one cell.
- **A follow or unfollow** of an author with a million posts shows as soon as one of an author with a tenth of them.
- **One author's posts are in one shard**, and one thread replays or verifies a shard. So the move
  and `verify` here use little of the cluster.
