"""A plain restart takes a list node from under 85% full to over 100%, and both data centers refuse writes from then on.

Live steps had stored references for an import of posts by two popular authors. The replay writes entries in their place
for each shard that seems to fit its part of the room *and of half the reserve*, and does not count the counters that it
and the later shards still need. So it ends above the mark that refuses writes, and the last shards may not fit at all.

With `control` the two authors have only 500 followers, and the store is filled as far with likes.
"""

import json
import re
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from stores_lib import is_control, load, run, set_node

HEAP_MB = 150  # 87 MiB of room
AUTHORS, POSTS = 2, 256
READERS, LIKES = (500, 640000) if is_control() else (8000, 620000)


def fullness(c):
    found = re.findall(r"list store is (\d+%)? ?full", c.run("migrate", "status", "--dc", "east").stdout)
    return "unknown" if not found else found[0] or "over 100%"


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        set_node(c, "east-list-1", heap_mb=HEAP_MB)
        c.kill("east-list-1")
        c.start("east-list-1")
        load(c, LIKES, lambda i: '{"id":1000,"actor":%d,"time":%d,"type":"like","post":{"author":%d,"id":%d}}' % (10000 + i, T0, i % 1000, i))
        load(c, AUTHORS * READERS, lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + i // AUTHORS, T0, 1 + i % AUTHORS))
        load(c, AUTHORS * POSTS, lambda i: json.dumps(checkin(1 + i % AUTHORS, i, time=T0 + i * 3600000)), writers=1)
        time.sleep(5)

        def calls(actor):
            """A read that needs every shard, and a write in each data center."""
            read = c.get("/v1/counters?users=" + ",".join(map(str, range(200))))[0]
            return [read] + [c.post([checkin(actor, i)], dc + "-gateway-1")[0] for i, dc in enumerate(("east", "west"))]

        before = fullness(c)
        if not until(lambda: calls(77) == [200] * 3, 20):
            raise RuntimeError("calls fail before the restart, at " + before)
        c.kill("east-list-1")
        c.start("east-list-1")
        time.sleep(15)
        until(lambda: calls(78) == [200] * 3, 45, 2)
        after = calls(79)
        verdict(
            after == [200] * 3,
            "the list store was %s full and is %s; a read gets %d, and a write %d in the east and %d in the west" % (before, fullness(c), *after),
        )


run(main)
