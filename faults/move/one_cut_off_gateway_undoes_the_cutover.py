"""One gateway that loses its links to all store nodes sends every shard back to the list store, and control blames the row store.

Promises: the move goes on when one gateway fails (docs/migrating.md, If something fails meanwhile). A fault that "slows both" stores "trips nothing"
(docs/internals/verification.md, When the row store harms pages). The list store is no better for this gateway.
Trigger: just after the cutover, packets between one of three gateways and the list and row nodes are dropped for 25 s, while apps go on calling it
(it stays ready). With `control`, it is cut off from ALL nodes, which is the larger fault.
"""

import time

from fs import until
from operator_lib import main, say
from pairs_lib import need
from sickness_lib import Gray, Load, machines

LINES = machines(g=3, s=1, k=3, r=3)
SECONDS = 25


def body(bin, is_control):
    with Gray(bin, LINES, "--partitions", "2", "--shards", "4") as c:
        c.fill("g1")
        load = Load(c, ["g1", "g2", "g3"], rate=25)
        need(load.await_calm(60, 4), "calls are slow before the fault")
        c.must("migrate", "start", "--wait")
        need(until(lambda: [shard["serving"] for shard in c.shards("east")] == ["row"] * 4, 10), "the shards have not moved")
        time.sleep(2)
        epochs, seen = [shard["epoch"] for shard in c.shards("east")], []
        with c.bad_links("g3", c.names() if is_control else c.names("east", "list") + c.names("east", "row")):
            began = time.time()
            while time.time() < began + SECONDS:
                shards = need(c.shards("east"), "no status")
                state = sorted({(shard["serving"], shard["epoch"], shard["detail"]) for shard in shards})
                if state not in seen:
                    seen.append(state)
                    say("%.0f s:" % (time.time() - began), state)
                time.sleep(0.3)
            load.stop()
        need(any(call.status != 200 for call in load.between(began, began + SECONDS, ["g3"])), "the gateway was not cut off")
        need(all(call.status == 200 for call in load.between(began, began + SECONDS, ["g1", "g2"], ["page"])), "the other gateways' pages failed too")
        now = [shard["epoch"] for shard in shards]
        return now == epochs, "the shards' epochs went from %s to %s, and they end on %s" % (epochs, now, sorted({shard["serving"] for shard in shards}))


main(body)
