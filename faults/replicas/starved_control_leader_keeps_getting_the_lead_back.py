"""A control node that is short of CPU is given the lead again and again, and its data center's reads stall each time.

Promises (docs/guarantees.md, The faults they survive): one starved control node costs "a pause while a leader is replaced". After that, reads take
under a second, and both data centers see each event within 3 s.
Trigger: for a minute, the preferred control node stands still for about 0.6 or 0.7 s at a time, and runs for 20 to 100 ms in between. The first 5 s
are not judged. With `control`, another control node is starved in the same way.
"""

import time

from operator_lib import main, say
from pairs_lib import need
from sickness_lib import WEST, Gray, Load, is_bad, machines, summary

LINES = machines(g=1, s=1, c=3) + ["e%d east 1 log,row" % i for i in (1, 2, 3)] + WEST
RHYTHMS, SECONDS, GRACE = [(0.6, 0.04), (0.65, 0.1), (0.7, 0.02)], 60, 5


def body(bin, is_control):
    with Gray(bin, LINES, "--partitions", "3", "--shards", "4") as c:
        c.fill("g1")
        load = Load(c, ["g1", "wg"], rate=25)
        need(load.await_calm(60, 5), "calls are slow before the fault")
        need(c.leads(-1) == "c1", "the preferred node does not lead")
        offers = lambda: sum(c.log(n).count("hands over") for n in ("c2", "c3"))
        before, began = offers(), time.time()
        for rhythm in RHYTHMS:
            earlier, start = offers(), time.time()
            with c.starved("c3" if is_control else "c1", *rhythm):
                time.sleep(SECONDS / len(RHYTHMS))
            say("%s: %d offers of the lead; %s" % (rhythm, offers() - earlier, summary(load.between(start, time.time(), ["g1"]), began)))
        load.stop()
        calls = load.between(began + GRACE, began + SECONDS)
        need(len(calls) > 5000, "the load did not run")
        for gateway in "g1", "wg":
            say(gateway + ":", summary([call for call in calls if call.gateway == gateway], began))
        bad = [call for call in calls if is_bad(call) or call.behind]
        return not bad, "%d of %d calls failed, were slow or were behind, in %d different seconds; the others offered the lead %d times" % (
            len(bad),
            len(calls),
            len({int(call.start - began) for call in bad}),
            offers() - before,
        )


main(body)
