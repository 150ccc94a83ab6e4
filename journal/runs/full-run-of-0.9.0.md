# A full run of 0.9.0

## The questions

- A row machine needs about 390 CPU-seconds for a move. Do four cores each, with this release's builds, bring it to 120 s?
- Most slow seconds of 0.8.0's run were those of starved load machines. Do 18 a side, in place of 12, leave the pages under 30 ms?
- With the new flow control, how long do the load and the catch-up after a minute's partition take at the full rates?

One machine cannot carry those rates or that data. All of them share one loaded history.
