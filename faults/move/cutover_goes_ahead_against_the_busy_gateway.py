"""The trial and the brake go by a gateway with a trickle of reads, and leave out the one that has nearly all of them.

Promises: "Under traffic, shards cut over only once two thirds of the row copies have been quick", and "Only a shard in the middle of its
cutover may delay reads, for at most 1 second".
Trigger: g1 has nine tenths of the reads, and reaches the list node but no row node, as behind a firewall that was not opened for the new machines.
Right: its pages go on, since the cutover waits or is undone. With `control`, the quiet gateway g2 gets no reads at all.
"""

import time

from operator_lib import main, say
from pairs_lib import need
from sickness_lib import Gray, Load, machines

SECONDS = 35


def body(bin, is_control):
    with Gray(bin, machines(g=2, s=1, a=0, k=3, r=3), "--partitions", "1", "--shards", "2") as c:
        c.fill("g1")
        busy, quiet = Load(c, ["g1"], rate=60), None if is_control else Load(c, ["g2"], rate=6)
        need(busy.await_calm(60, 2), "calls are slow before the move")
        with c.bad_links("g1", c.names("east", "row")):
            time.sleep(2)
            began, seen = time.time(), []
            need(c.call("g2", "POST", "/v1/admin/migration/start", {})[0] == 202, "the move did not start")
            while time.time() < began + SECONDS:
                shards = c.shards("east") or []
                state = sorted({(shard["serving"], shard["epoch"], shard["state"], shard["detail"][:150]) for shard in shards})
                if state not in seen:
                    seen.append(state)
                    say("%.0f s:" % (time.time() - began), state)
                time.sleep(0.3)
            ready = c.call("g1", "GET", "/readyz")[0]
            busy.stop(), quiet and quiet.stop()
        last = [call for load in (busy, quiet) if load for call in load.between(began + SECONDS - 10, began + SECONDS, None, ["page", "count"])]
        failed = sum(call.status != 200 for call in last)
        return failed < len(last) / 20, "%d of the side's %d reads failed in the last 10 s; the shards are on %s; g1's /readyz gives %d" % (
            failed,
            len(last),
            sorted({shard["serving"] for shard in shards}),
            ready,
        )


main(body)
