# A refill stalls the survivor

This bug is partly fixed.

## Found by

An independent test of the operator's tools, by a model. An earlier one had it as a lead.

## How it showed

The west had some 600,000 posts that the east lacked, lost control's disks, and was refilled. The east then gave 429 to writes and 503 to reads for 8 to 12 s. No answer was wrong. The same events after a plain partition cost no write.

## Cause

The carried events [enter in one cut](refill-reorders-actors-abroad.md), and the survivor admits the other side's cuts only whole. Its stores apply cuts in order, so its own new events wait behind that one.

## Fix

While the sides are parted, each log replica asks control for its cuts, and keeps some in a file with its stream's checksums (`CutNotes`). Older notes are thinned, alike in all partitions.
When the survivor's control meets a refill's large cut, it asks the refilled log nodes for the notes that today's log proves by checksum (`RefillSteps`). Those that every partition proves become steps, which flow control admits as in any catch-up.
Such a catch-up [now goes on serving](../catching-up.md#a-longer-catch-up-goes-on-serving), with `Feedshift-Behind`. No record of control and no event changes, so a missing note only makes a step larger.

Each log replica makes one more call to control a second. In a partition it also replaces a small file up to four times a second.

In one run of the script, with 853,050 posts and two cores for each side, the catch-up took 32 s. No write was refused, and no read for lack of freshness.

## What is left

- Two reads of that run timed out after 2 s, 19 s apart, so the script still fails. Their cause was not traced.
- Until [0.12.0](../backlogs.md), a carried event that the survivor had saved too lost its offset. No later note of its partition was then proven, and the rest entered in one cut.
- Events that no note covers still do: those of a partition under an earlier release, or saved after control was lost.
- A refilled log replica that is frozen delays the steps by 5 s. No read fails meanwhile, as `RefillStepsTest` shows. The wait stays, since that replica may have the only notes.

## Earlier attempts

These were considered first:

- Smaller cuts need the order in which the lost side showed its partitions' events. Only its control had that, and it may be lost. Any other order is a wrong answer.
- Leaving the write gate open during that cut would save the writes and not the reads, and would lengthen the reads' wait.
- A fix is for each log entry to name control's newest cut, so that the old logs hold the order themselves. That is a new entry format, and the three replicas would have to carry over in step across partitions.

### Tried: the log notes the cuts

The order can be kept without a new entry format. Once the other side is 3 s late, each log replica asks control for the cuts that it has not shown, and keeps its partition's part of about 1,000 in a file, with the stream's checksums.
After a refill, control collects the cuts that every partition can prove by checksum. Its own side still makes one cut, and that record gives the survivor the earlier ones as steps. Carried repeats of the survivor's events become twins, so that offsets stay.

That took some 400 lines. It kept the order in the simulation, with and without such repeats. One run each of the script, with 186,000 posts to 200 followers, and two cores for each side:

| | writes refused | reads refused |
| --- | --- | --- |
| one cut | 2, over 3 s | for 6 s |
| the earlier cuts as steps | none | for 22 s |

The steps turn the stall into an ordinary catch-up, in which reads get 503 once they may lack old events. They probably cost more in all, too, since one large step gives feeds references where small ones write every entry.
The script does not count that 503, so it passed, but readers were worse off. A whole fix must also let the survivor answer with `Feedshift-Behind` until it has taken the steps, or send it no word that the refilled side serves before then.

### Flow control cannot help

[The other floods' cause](cuts-wait-for-starved-flushes.md) is not this one's. Any window admits at least one of the other side's cuts, and here that is the whole load.
Applying it in hidden parts would not do either: each later cut of the survivor would hold some of those parts, and so could not be shown.

## Test

`RefillStepsTest` fails without the fix.

`faults/refill/refill_stalls_the_survivor.py` fails. It had begun to pass once [a surge in a partition was slowed](heavy-live-writes-in-a-partition-fail-reads-abroad.md), since the west then took only 116,000 posts. It now writes for 60 s and not 40, to 200 followers and not 50.
