# Backups that are whole, or plainly not

Current.

## How an export lost events

With the list nodes cut off from the log, an export in the simulation answered 200 without an event that had been saved
two seconds before. It learned how far the log reached from an empty append, and ignored a refusal. Nothing had caught
that, because the simulation never read an export's body.

Handling the refusal would not have been enough: a deposed leader answers an empty append from what it has committed.
The export now asks a majority of each partition, as the freshness samples do. It asks the other data center too, so a
backup job fails during a partition unless it says `--local`. A backup that silently lacks an hour of one side's writes
is worse than one that pages someone. The simulation and `chaos` now take exports all the time and check their bodies.

## Marking the end

The last chunk of HTTP/1.1 was the only sign of a complete export. nginx speaks HTTP/1.0 upstream by default, and a
pipe or a file keeps no such sign at all. It has to be in the bytes, and the first line has to announce it, since
exports of 0.1.0 have none.

| option | for | against |
| --- | --- | --- |
| a header line and a trailer line | plain to see | breaks every program that reads each line as an event, and `POST /v1/events` of 0.1.0 |
| an extra field in the first and last events | each line is still an event | strict readers refuse it, and an empty export has no place for it |
| a manifest beside the file | leaves the bytes alone | does not pass through a pipe |
| stamps in white space | no reader changes | invisible, so it takes `import --check` to read them; lost by reformatting |

I chose the stamps, on these arguments and without building the others. Exports already used a space to mark their
lines. With 4 partitions the first line grows by about 480 bytes. Two further things protect readers that know nothing
of stamps: each chunk stops inside a line, so a stream that breaks between chunks is invalid JSON, and the gateway resets
an HTTP/1.0 connection. With the gateway killed in mid-export, curl exited with 56 directly and with 18 behind nginx.

## Covering the content

Release 0.2.0's stamps only counted lines. A flipped bit in an id, or 500 lines replaced by repeats of others, passed as whole
unless gzip's own checksum caught it.

| option | for | against |
| --- | --- | --- |
| one digest of the bytes | the usual way | breaks sorted and split backups, and Windows line ends, which the docs allow |
| a checksum on each line | names the bad line | 32 more bytes a line in white space, and it misses repeats |
| a sum of the lines' hashes in the end stamp | any order; one more byte a line | cannot say which line is wrong |

I chose the sum, by reasoning. An exclusive or would miss a line that is added twice. Lines that have only changed places
still pass, since they restore the same data.

A restore may join a full export of 0.2.0 with later pieces and an app's own events, in one stream. So each covered line
carries a tab. That also shows up an export that has lost both its first and its last line, which used to pass for one of 0.1.0.
For the same reason an export of one event has two stamps: one damaged stamp would have left no trace.

## Positions

A position holds the streams' offsets, which are the same in both data centers. I first meant it to work in either. But
an event that both sides accepted counts at its home offset on each side, so a chain that changes sides could skip it. A
position therefore names its data center. It also holds the streams' checksums, or one from another cluster would
silently skip the first events of a longer log.

## The clock

A gateway three days fast saved an event that could then neither be sent again nor restored. Dropping the 24-hour limit
would let one bad phone pin a post to the top of feeds. Now only the events past the limit are looked up in the log, so
ordinary writes pay nothing. A new cluster knows none of them, so `import` sends exported lines to the restore call,
which has no limit.

## Ids that a float has rounded

`1.23456789e+18` from pandas is easy to refuse. But jq 1.6, Debian 12's, prints 1234567890123464708 as
1234567890123464700, a valid id, and the old import's own error message advised `jq -c '.[]'`. One exact 19-digit id in
256 looks the same, so a rule for single ids would refuse every large file from Postgres. The import instead refuses a
file in which no long id so far is one that a double cannot print.

## Costs

One run each, on a local cluster with `--memory-gb 8`, on a shared 32-core machine at a load of about 30. Differences of
this size are noise. The times include the command's start. One event in twenty is a review, and the rest are likes.

| seconds | 0.1.0 | now |
| --- | --- | --- |
| import 500,000 events | 3.4 | 2.9 |
| import 2,000,000 more | 6.9 | 6.2 |
| export 500,000 | 2.2 | 2.0 |
| export 2,500,000 | 3.3 | 3.6 |
| the same two, to a `.gz` file | | 2.0 and 4.5 |
| `import --check` of those files | | 1.0 and 2.4 |
| export the last 10,000 of 2,520,000, from a position | | 1.2 |

Jackson kept every field name that it had seen, and 3,000 long ones took 150 MB. I expected parsing to slow down without
that table. In three alternating runs of `JsonBenchmark` it took 1.45 to 2.12 µs an event, against 1.69 to 2.30 before.
