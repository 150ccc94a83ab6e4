# Imports that drop nothing in silence

Current.

A model tried release 0.9.3 as an adopting team would, and lost data in four ways, mostly with exit code 0. A review found three more faults. They matter more than most, since a saved event is final: a corrected import only gets a conflict.

| input | what 0.9.3 did |
| --- | --- |
| three events in a pipe that stays open | saved nothing for 20 s, and dropped them at SIGTERM. Behind `kcat`, Kafka's offsets had moved on |
| an export with one changed digit, through a pipe | saved the false event, and failed only at the end |
| a cut gzip file with a flipped bit before the cut | saved a garbled event. About one mere cut in 10,000 was refused instead |
| an invalid event, given to `import --check` | passed it |
| a Redis hash with a `caption`, or sets named `user:1:following` | dropped the field, or all rows |
| one self-follow in the Redis outbox | stopped the relay for everyone, at every restart |
| a CSV with the texts `None` or `N/A`, through the guide's pandas recipe | dropped those texts. A review with only stars stopped the import |

## What waits in a pipe

The first two rows pull in opposite directions.

| option | against |
| --- | --- |
| send everything as it comes | a changed export is saved before its checksum is known |
| copy every pipe to a file first, as commit 7b87c4be did | an open pipe saves nothing, ever |
| a flag for streaming | the default is wrong for one of the two |
| **let the bytes decide** | an app's own line that looks just like an export's waits too |

Every exported line has marks, and gzip has its magic number. So those wait, and an app's own events do not. All that follows an exported line waits as well, since damage can take a line's marks away.

A batch from a pipe leaves 200 ms after its first event. My first idea was to look for idle input between events. That fails for a writer with a block buffer, which stops in the middle of a line, while whole lines before it wait.
So `EventReader` can pause at any byte, and a seeded test cuts its input everywhere. Handing each event from a reading thread to the batching one would also work, but costs a hand-over for each event where `Pipe` has one for 64 KiB.

At a signal, the import reads on for half a second, because the writer often got the same signal and still flushes. It then closes the pipe, so that a further write fails and is not lost quietly. A write between the last read and the close still is, since no program can drain and close a pipe in one step.
I had expected that to cost one line at most. An independent test, by a model, signalled only the import while its writer went on, and lost 1 to 50 lines, or 688 with a paused gateway. The guide therefore says to end the writer first.
The exit code stays 143 even if all that was read is saved. With 0, `producer | feedshift import - && mark-done` would mark an unfinished job.

A wrong guess: I thought that a failed request would end the import by itself. It did so only at the next batch, which a quiet pipe never gives. A failure now ends the input too.

One check is weaker in a slow pipe. Ids that a float has rounded are told by their statistics, over a batch. With one event in a batch, up to five ids below 2^58 can be saved before the import fails and names the first. Holding them back would break the second's promise for sound ids.

## No guessing at gzip

`GzipEnding` and `TextEnding` judged by a member's last bytes whether it was only cut short. No such rule can work: a cut member with a flipped bit is also the true beginning of another sound file. So a member without its checksum gives nothing, and the error says how to unpack it and
import the lines that one trusts. This takes back the promise that a cut gzip file gives all its whole lines. Commit 6846099f last holds both classes.

By the same rule, exports of 0.1.0 and 0.2.0 need `--partial`. `export --since` still takes such a file, since it needs only the position.

## One validator

| option for `--check` | against |
| --- | --- |
| rules of its own in the command | two validators drift apart |
| a dry run on a gateway | needs a cluster, and a backup is often checked where there is none |
| **the gateway's `EventParser`, with another sink** | the command's release judges, and not the cluster's |

The parser cannot see two more refusals: a second content of one identity, and an erased event without its delete. Two tables that share a range of ids are the usual mistake, so those had to be found too. A hash map of all identities would not fit for a large backup.
They go to 256 temporary files by hash, at 45 bytes an event, and each file is sorted by itself. What the cluster has saved before stays unknown.

## Redis and pandas

The copy now scans every key. It stops at a set, hash, list or stream that the script does not know, and at an unknown field. It only counts other strings, since most databases have a cache or sessions, unless it found no row at all.
My first version took a key's ids from all its digits. A review by a model saw that `v2:following:7` would then give user 2's follows, so the shapes name their ids.

The relay halves a refused request until the culprits are alone, and moves those to a hash with the reason. They keep their stream ids, so a later try makes the same events. `end` fails while any is left, which keeps a line in a log from being the only sign.
A refusal that names no event, such as a wrong token's, still stops the relay. Setting those aside would empty the outbox.

The pandas recipe reads every cell as text. It no longer parses times: `to_datetime(utc=True)` took a time without an offset for UTC in silence, and the import refuses that by name.

## Tests

`DryRunTest`, `InputFilesTest` and `BackupIT`, and the scripts `import_holds_back_an_open_pipe`, `redis_copy_drops_unknown_fields_and_keys`, `one_bad_change_stops_the_redis_relay` and `pandas_recipe_drops_texts`. The last runs the recipe as the guide prints it.
