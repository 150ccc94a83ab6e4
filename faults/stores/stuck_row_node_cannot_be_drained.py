"""A row node whose disk refuses writes cannot be drained once the shards have moved. The new node's copies are built, but their verification
waits for ever for the very node that is being drained. `blocked` is false.

The disk fault is a file size limit of 0 on that process. Control: that node is dead instead, and the drain ends in seconds.
"""

import resource

from fs import until
from proof_lib import CONTROL, Linked, bulk, command, main, must, need, reach, say, shards, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        command(c, "start")
        reach(c, "moved")
        if CONTROL:
            c.stop("east-row-1")
        else:
            resource.prlimit(c.node("east-row-1")["pid"], resource.RLIMIT_FSIZE, (0, 0))
        bulk(c, 60)
        need(until(lambda: all("east-row-1" not in s["live"] for s in shards(c)), 20), "the node keeps up")
        must(c, "local", "add", "--dc", "east")
        must(c, "nodes", "drain", "east-row-1")
        need(until(lambda: c.run("nodes", "rebalance", "--dc", "east").returncode == 0, 20), "the rebalance was refused")
        is_drained = lambda: all("east-row-1" not in s["holders"] for s in shards(c))
        drained, saw = until(is_drained, 30), summary(c)
        if not drained:
            c.stop("east-row-1")
            say("drained once that node is killed:", until(is_drained, 20))
        return drained, saw


main(body)
