"""A data center that was refilled once, however long ago, restarts as a whole while the other is down. One log node dies while it
waits, and the operator vouches for it. One node may be down with no outage, so it must serve. The control has had no refill."""

import shutil
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say

HOSTS = [
    "%s%d %s 1 %s" % (dc[0], i + 1, dc, roles)
    for dc in ("east", "west")
    for i, roles in enumerate(["gateway,list", "log,control,row", "log,control,row", "log,control,row"])
]


def body(bin, control):
    with Deployed(bin, HOSTS, "--shards", "2", "--partitions", "2", "--no-tls") as c:
        west = c.names("west")
        c.save([checkin(1, 1)], "w1")
        time.sleep(3)
        if not control:
            c.stop(*west)
            for name in west:
                shutil.rmtree(c.node(name)["data_dir"])
                c.start(name)
            until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in west), 60)
            c.must("refill", "--dc", "west", timeout=200)
            c.await_ready()
            say("the west is refilled, and serves")
        c.save([checkin(1, 2)], "w1")
        c.stop(*c.names())
        for name in west:
            c.start(name)
        if not until(lambda: "vouch" in str(c.get("w1", "/v1/restaurants/7/counters")[1]), 60):
            raise SetUp("the west does not wait")
        time.sleep(5)  # every group has rejoined
        c.stop("w4")
        time.sleep(3)
        c.must("vouch", "--dc", "west")
        serves = until(lambda: c.get("w1", "/v1/restaurants/7/counters")[0] == 200, 40)
        read, write = c.get("w1", "/v1/restaurants/7/counters"), c.call("w1", "POST", "/v1/events", [checkin(1, 3)])
        return serves and write[0] == 200, "with one node down, a read gets %s %s and a write %s %s" % (*read[:2], *write[:2])


main(body)
