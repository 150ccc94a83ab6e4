"""One of four row nodes loses its links to the log and control nodes during a backfill's fetch, but still answers the other row nodes.
They wait for its chunks for ever, so no shard gets two live copies, and the move stands still. `blocked` is false, and `detail` blames the sound nodes.

Control: that node is killed at the same moment, and the move ends. With the argument `pause` it is frozen instead.
"""

import signal
import sys
import time

from fs import until
from proof_lib import CONTROL, Link, Linked, bulk, command, main, must, need, say, shards, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        must(c, "local", "add", "--dc", "east")
        must(c, "nodes", "rebalance", "--dc", "east", "--wait")
        link = Link()
        c.behind(link, "east-row-4")
        bulk(c, 100)
        c.await_nodes()
        link.cut_after = link.received + (1 << 20)
        command(c, "start")
        need(until(lambda: link.is_cut, 30, 0.01), "the node fetched nothing")
        began = time.time()
        if CONTROL:
            c.stop("east-row-4")
        elif "pause" in sys.argv:
            c.procs["east-row-4"].send_signal(signal.SIGSTOP)
        is_moved = lambda: all(s["state"] == "moved" for s in shards(c))
        moved = until(is_moved, 35)
        saw = "%.0f s after the fault: %s" % (time.time() - began, summary(c))
        if not moved:
            say(saw, [s["progress"] for s in shards(c)])
            c.stop("east-row-4")
            began = time.time()
            say("once that node is killed:", until(is_moved, 60) and "moved after %.0f s" % (time.time() - began))
        return moved, saw


main(body)
