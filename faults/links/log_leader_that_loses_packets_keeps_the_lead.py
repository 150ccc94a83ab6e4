"""A log leader whose network loses packets keeps the lead for many seconds, in which writes take seconds or get 503.

Promises (docs/guarantees.md, The faults they survive): one log node costs "a pause while a leader is replaced. Writes are to resume within 1.5 s".
The two other replicas, and all links between the other nodes, are sound.
Trigger: five times, 30% of the packets to and from a log leader are lost for 12 s, as with a bad cable. Only writes that begin 3 s or more into such
a spell are judged. With `control`, ALL of its packets are lost, which is the larger fault.
"""

import time

from operator_lib import main, say
from pairs_lib import need
from sickness_lib import Gray, Load, is_bad, machines, summary

LINES = machines(g=2, s=1, l=3) + ["e%d east 1 control,row" % i for i in (1, 2, 3)]
SPELLS, SECONDS, GRACE = 5, 12, 3


def body(bin, is_control):
    with Gray(bin, LINES, "--partitions", "3", "--shards", "4") as c:
        c.fill("g1")
        load, judged = Load(c, ["g1", "g2"], rate=25), []
        for spell in range(SPELLS):
            c.await_ready()
            need(load.await_calm(40, 3), "calls are slow before the fault")
            sick, leading = c.leads(spell % 3), []
            with c.bad_links(sick, c.names(), loss=100 if is_control else 30):
                began = time.time()
                while time.time() < began + SECONDS:
                    time.sleep(1)
                    leading.append(any(c.metric(sick, "feedshift_raft_leading").values()))
            judged.append(began)
            say("%s led in these seconds: %s" % (sick, "".join(".L"[leads] for leads in leading)))
        load.stop()
        spells = [load.between(began + GRACE, began + SECONDS, kinds=["write"]) for began in judged]
        [say(summary(load.between(began, began + SECONDS), began)) for began in judged]
        need(all(len(writes) > 300 for writes in spells), "the load did not run")
        writes = sum(spells, [])
        bad = [call for call in writes if is_bad(call)]
        return not bad, "in %d of %d spells, %d of %d writes took over 1.5 s, up to %.1f s, and %d failed" % (
            sum(any(map(is_bad, some)) for some in spells),
            SPELLS,
            len(bad),
            len(writes),
            max(call.took for call in writes),
            sum(call.status != 200 for call in bad),
        )


main(body)
