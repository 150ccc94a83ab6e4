"""With more than three row nodes and many partitions, a move runs the row nodes out of heap again and again, and never ends.

Promise: "No node's heap grows with the data, and a backfill of any size fits a small heap", and the bounds in docs/internals/bounds.md.
Trigger: four row nodes, and a log whose partitions each hold a few chunks of 4 MiB. A small heap only saves time: 460 MiB, which `deploy` gives a
machine of 1 GiB, runs out too with 96 partitions.
Control: the same with three row nodes, each of which holds all the data.
"""

import time

from one_side_lib import Side
from operator_lib import main, say

PARTITIONS, HEAP, MB = 32, 140, 500
TEXT = ("the soup was good and the bread was warm " * 100)[:4000]


def body(bin, is_control):
    flags = ("--shards", "12", "--content-shards", "0", "--partitions", str(PARTITIONS))
    with Side(bin, lists=1, rows=3 if is_control else 4, flags=flags, heaps={"list": 2 * MB, "row": HEAP, "log": 6 * PARTITIONS + 100}) as c:
        line = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d,"text":"%s"}'
        c.load((line % (i, 1 + i % 50000, 1767225600000 + i, i % 100, TEXT) for i in range(MB * 250)), per=1000)
        say("loaded")
        began = time.time()
        c.command("start")
        moved = c.reaches("moved", 45)
        ends = {name: c.log(name).count("OutOfMemoryError") for name in c.names("east", "row")}
        return moved and not any(ends.values()), "after %.0f s, heaps ran out %s: %s" % (time.time() - began, ends, c.summary()[:400])


main(body)
