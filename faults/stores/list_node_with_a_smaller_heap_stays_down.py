"""A list node that is restarted with a smaller `heap_mb` must rebuild its shards with references, serve them and take writes.

Nearly all of the data is home feed entries, so it fits the smaller heap many times over. Control: the same without the node's
record of its former sizes.
"""

import glob
import os
import time

from fs import T0, Cluster, checkin, until
from proof_lib import CONTROL, main, say, statuses, summary
from stores_lib import load, set_node

USERS, FOLLOWS, POSTS = 2000, 100, 100000


def line(i):
    if i < USERS * FOLLOWS:
        actor = i % USERS
        return '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + actor, T0, 1000 + (actor + 1 + i // USERS * 7) % USERS)
    return '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":7}' % (i, 1000 + i % USERS, T0 + i)


def body(bin):
    with Cluster(bin, "--memory-gb", "6") as c:

        def store():
            return c.get("/v1/admin/migration")[1]["list_store"]

        load(c, USERS * FOLLOWS + POSTS, line, per_request=2000, writers=1)
        time.sleep(6)
        node = c.node("east-list-1")
        say("heap_mb", node["heap_mb"], store())
        c.kill("east-list-1")
        if CONTROL:
            for path in glob.glob(node["data_dir"] + "/**/list-sizes*", recursive=True):
                os.remove(path)
        set_node(c, "east-list-1", heap_mb=200)
        c.run("local", "start", "east-list-1", timeout=5)
        began = time.time()

        def is_well():
            return c.get("/readyz")[0] == 200 and list(statuses(c)) == [200] and c.post([checkin(1, time.time_ns(), time=T0)])[0] == 200

        while not (well := until(is_well, 10, 1)) and time.time() - began < 50:
            say(store(), summary(c))
        say(store(), summary(c))
        return well, "after %.0f s: reads %s, a write %s" % (time.time() - began, statuses(c, 16), c.post([checkin(1, 5)])[:2])


main(body)
