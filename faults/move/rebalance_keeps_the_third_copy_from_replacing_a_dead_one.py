"""After a rebalance in a move on one machine, the death of one row node stops the move for good, although three sound row nodes are left.

Promise: the third copy "is built at once" if one of the first two dies (docs/internals/verification.md, The third copy), and the move goes on when
one row node dies.
Trigger: a large move on one machine builds two copies. Meanwhile a fourth row node is added, with `nodes rebalance`. Then one of the two builders
dies.
Control: the node is added, but there is no rebalance.
"""

import collections
import time

from one_side_lib import Side
from operator_lib import SetUp, main

TEXT = ("the soup was good and the bread was warm " * 100)[:4000]


def body(bin, is_control):
    with Side(bin, lists=1, one_machine=True, heaps={"row": 128}) as c:
        line = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d,"text":"%s"}'
        c.load((line % (i, 1 + i % 5000, 1767225600000 + i, i % 100, TEXT) for i in range(30000)), per=500)
        c.must("nodes", "add", "r4", "east", "1", "row", "host=" + c.new_host(), "memory=1")
        c.shrink()
        c.spread()
        c.start("r4")
        c.await_ready()
        c.command("limit", percent=1)  # stands for a long backfill
        time.sleep(3)
        c.command("start")
        if not c.all(lambda s: s["state"] == "backfilling" and len(s["holders"]) == 3, 20):
            raise SetUp("the move does not build two copies: %s" % c.status()["shards"])
        if not is_control:
            c.must("nodes", "rebalance")
        shards = c.status()["shards"]
        if any(s["state"] != "backfilling" for s in shards) or any(s["relocating"] for s in shards) == is_control:
            raise SetUp("the rebalance did not meet the backfill: " + c.summary())
        builders = collections.Counter(node for s in shards if s["relocating"] or is_control for node in s["holders"][1:])
        dead = builders.most_common(1)[0][0]
        c.stop(dead)
        c.command("limit", percent=100)
        began = time.time()
        moved = c.reaches("moved", 60)
        return moved, "%.0f s after the death of %s: %s" % (time.time() - began, dead, c.summary())


main(body)
