"""A list node cannot rebuild some shards, since it has too little memory, so their reads fail. The move is the way out. But if one log node
is down during its fetch, the row copies read the same replica, and those shards wait for the list copy for ever, also after the log node is back.
A list node that is dead is given up after 30 s; one that reports that it has no room never is.

The list node restarts with a smaller `heap_mb`. Control: no log node is down.
"""

import time

from fs import until
from proof_lib import CONTROL, Linked, bulk, command, edit, main, need, review, say, shards, statuses, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4", "--partitions", "3") as c:
        bulk(c, 130)
        c.stop("east-list-1")
        edit(c, lambda f: [n.update(heap_mb=150) for n in f["nodes"] if n["name"] == "east-list-1"])
        c.run("local", "start", "east-list-1", timeout=10)
        need(until(lambda: any("memory is short" in s["detail"] for s in shards(c)), 40), lambda: "the list copies fit: " + summary(c))
        if not CONTROL:
            c.stop("east-log-3")
            time.sleep(3)
        command(c, "start")
        is_moved = lambda: all(s["state"] == "moved" for s in shards(c))
        until(lambda: all(s["state"] != "backfilling" for s in shards(c)), 60)
        say(summary(c))
        if not CONTROL:
            c.start("east-log-3")
        moved = until(is_moved, 50)
        say([s["detail"] for s in shards(c)])
        return moved, "%s; reads %s; a write %s" % (summary(c), statuses(c, 8), c.post([review(1, 5)])[0])


main(body)
