# Knowing the right answer without keeping the events

Current. A starved load machine now [passes its share on](starved-load-machines.md).

A full run sends 748M history events and about 200M live ones, from several machines. The final check needs
exact answers. Keeping even 16 bytes an event would be 15 GB, spread over machines that would have to swap it.

So every event is a pure function of the seed, its kind and its number. Kinds are interleaved by a fixed cycle,
which makes the map from stream position to (kind, number) invertible. Each data center has a stream of its own,
so no sender computes events only to throw them away.

## Inverting the generator, or scanning it

A post's likes could be found at once if the Zipf draw were invertible, but then the model would repeat the
generator's logic, and a shared mistake would hide. I chose a scan: the model sees only actor, subject, time and
id of each event, and keeps counters for the sample. A test replays the real JSON lines through a naive store
and demands the same answers.

Measured on a shared 32-core machine, with the JVM held to 8 cores and a 1 GB heap:

| what | figure |
| --- | --- |
| model for a third of the sample, 748M + 200M events | 11.8 s |
| writing history as JSON, one thread | 4.3M events/s, 145 B each |
| home-feed entries of the full history, counted from the generator | 2,008,787,010 |

## Scanning pages

The plan was a hand-written byte scanner, with a full parse on a sample. Jackson's token stream, skipping the
strings, took 43 µs for a 24 KB page, counter floors included. That is 0.9 cores at 20,000 pages a second, so
there is one parser, and every page is validated as JSON. Since 0.11.0 there is [a scanner too](starved-load-machines.md#a-lighter-generator).

## Ending a round

Senders on different machines stop at different places, and the model wants a prefix of the stream. Agreeing on a
stop time beforehand would trust a message to arrive in time. Instead each reports how far it got, and the loader
sends everything from the lowest mark to the end of the highest cycle. Repeats change nothing, so the same step
repairs a round that was interrupted.
