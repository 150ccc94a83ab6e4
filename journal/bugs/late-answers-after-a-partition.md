# Did the late answers after a partition say that they were behind?

**The problem.** At full scale, a partition of 59 s took 18 s to catch up, and 469 of `bench`'s probes missed a post later than the promised 10 s.
`bench` had not kept their headers. With `Feedshift-Behind` such an answer is late. Without it, it is wrong.

**By the code, they had it.** `ReadAttempt` accepts a cut that lacks due events from abroad only while `Freshness.partedUntil` is ahead. `Read.finish`, through which a 404 leaves too,
adds the header if that time lies after the read's start. A review can move `partedUntil` back, but only to the present, which is after the start of any read that was let through.

**On real processes, they have it.** `faults/reads/late_catch_up_says_that_it_is_behind.py` cuts the link for 100 s under follows, and then lets the west's list node run a tenth of the time.
On 0.6.1, on four cores of a busy machine, 6,471 answers lacked a post over 3 s old, and all had the header. 54 of them came more than 10 s after the heal. Two later reads got 503.
That is one run of the same kind. The 469 themselves cannot be looked at again.

**The gap was in `bench`.** It judged only the time of a probe's last 404, so an answer without the header passed at any time in a partition. Now it has two rules, and both count in `wrong`:

| rule | before | now |
| --- | --- | --- |
| `stale` | a 404 after the deadline, which a partition moves | a 404 without the header, over 3 s after the post was saved, in a partition too |
| `behind` | | a 404 with the header, after the deadline |

`ProbesTest` shows both against a server that hides a post. Its second case passes as right under the old rule when the link is cut. The lateness itself is still open.
