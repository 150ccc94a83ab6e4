# A full run of 0.8.0, with a partition and a repair

## The questions

The trials of pages had a seventh of the history, and that of the move a fifth of the machines. What do both give at the full size?
Does a 60 s partition in mid-move, at 300,000 events a second, still fail reads, and how long does its catch-up take? How long does an emptied row node need for a sibling's files?
One machine cannot carry those rates or that data. All of them share one loaded history.
