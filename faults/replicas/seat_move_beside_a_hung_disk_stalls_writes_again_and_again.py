"""One log node's disk hangs. The operator adds a log node and drains another, by the manual.

Promise (docs/machines.md): a seat moves only once all three replicas are ready, and if one of the four nodes fails, the partition goes on serving.
With `control`, that node is killed instead.
"""

import time

from fs import until
from leaders_lib import Writers, failures
from operator_lib import main
from pairs_lib import need
from quorum_lib import Rig

NODES = ["a", "b", "c"]
LINES = ["g east 1 gateway,list"] + [n + " east 1 log,control,row" for n in NODES]
WATCHED = 45


def body(bin, is_control):
    with Rig(bin, LINES, "--partitions", "1", "--shards", "1") as c:
        writers = Writers(c, "g", [10], pause=0.02)
        need(until(lambda: c.leader(0) == c.leader(-1) == "a", 30), "the preferred node does not lead")
        if is_control:
            c.stop("c")
        else:
            c.disks(("ws", "/data/c/", 0, 600_000))
        time.sleep(3)
        c.must("nodes", "add", "d", "east", "1", "log", "host=" + c.new_host(), "memory=1")
        c.must("nodes", "drain", "--role", "log", "b")
        c.shrink()
        c.spread()
        c.start("d")
        need(until(lambda: c.log_bytes("d") > 0, 40), "the new node copies nothing")
        start = time.time()
        time.sleep(WATCHED)
        writers.stop()
        seen = writers.since(start)
        stalls = [round(a.end - a.start, 1) for a in seen if a.end - a.start > 0.5]
        return len(stalls) <= 2 and not failures(seen), "in %d s, writes stalled for %.0f s in all: %s; these failed: %s" % (
            WATCHED,
            sum(stalls),
            stalls,
            failures(seen),
        )


main(body)
