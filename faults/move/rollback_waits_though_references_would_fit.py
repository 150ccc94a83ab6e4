"""Twelve shards are finished, the other four grow into the freed room, and a rollback must then rebuild the twelve with references.

Control: the same without the list node's record of its former sizes.
"""

import glob
import os
import time

from fs import T0, Cluster, until
from proof_lib import CONTROL, command, main, reach, say, shards, summary
from stores_lib import load, set_node

USERS, FOLLOWS, MOVED = 1000, 100, list(range(12))


def follow(i):
    actor = i % USERS
    return '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + actor, T0, 1000 + (actor + 1 + i // USERS * 7) % USERS)


def body(bin):
    with Cluster(bin, "--memory-gb", "6") as c:

        def post(first, count):
            line = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":7}'
            load(c, count, lambda i: line % (first + i, 1000 + i % USERS, T0 + first + i), per_request=2000, writers=1)
            time.sleep(3)
            say(c.get("/v1/admin/migration")[1]["list_store"])

        def restart(forgets):
            c.kill("east-list-1")
            for path in glob.glob(c.node("east-list-1")["data_dir"] + "/**/list-sizes*", recursive=True) * forgets:
                os.remove(path)
            c.start("east-list-1")

        set_node(c, "east-list-1", heap_mb=200)
        restart(False)
        load(c, USERS * FOLLOWS, follow)
        post(10**6, 56000)
        command(c, "start", shards=MOVED)
        reach(c, "moved", MOVED)
        command(c, "finish", shards=MOVED)
        reach(c, "finished", MOVED)
        post(2 * 10**6, 56000)
        if CONTROL:
            restart(True)
        command(c, "rollback")
        is_back = until(lambda: all(s["state"] == "idle" for s in shards(c)), 25)
        return is_back, "%s %s" % (summary(c), c.get("/v1/admin/migration")[1]["list_store"])


main(body)
