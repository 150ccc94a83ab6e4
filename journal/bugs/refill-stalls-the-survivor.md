# A refill stalls the survivor

This bug is open.

## Found by

An independent test of the operator's tools, by a model. An earlier one had it as a lead.

## How it showed

The west had some 600,000 posts that the east lacked, lost control's disks, and was refilled. The east then gave 429 to writes and 503 to reads for 8 to 12 s. No answer was wrong. The same events after a plain partition cost no write.

## Cause

The carried events [enter in one cut](refill-reorders-actors-abroad.md), and the survivor admits the other side's cuts only whole. Its stores apply cuts in order, so its own new events wait behind that one.

## Fix

None was built. These were considered:

- Smaller cuts need the order in which the lost side showed its partitions' events. Only its control had that, and it may be lost. Any other order is a wrong answer.
- Leaving the write gate open during that cut would save the writes and not the reads, and would lengthen the reads' wait.
- A fix is for each log entry to name control's newest cut, so that the old logs hold the order themselves. That is a new entry format, and the three replicas would have to carry over in step across partitions.

## Test

`faults/refill_stalls_the_survivor.py` fails.
