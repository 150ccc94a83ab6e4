"""One log node that cannot connect to the other data center keeps all of that side's events away, for good.

The link is up, and its two peers can reach the west. But it is the preferred leader, only a leader mirrors, and a
failing mirror is no reason to hand over. It needs a C compiler for diskfault.c, which here fails that node's connections
to the west's ports, as a firewall that lacks a new machine's address does. With `control`, the node is simply down.
"""

import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, Disks, run

EHOSTUNREACH = 113


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "2")
    faults = Disks(c)
    with c:
        west = [n["relay_port"] for n in c.file["nodes"] if n["dc"] == "west"]
        c.kill("east-log-1")
        if not CONTROL:
            faults.set("c", "routeless", errno=EHOSTUNREACH, start=min(west), end=max(west) + 1)
            c.start("east-log-1", dict(faults.env, DISKFAULT_NAME="routeless"))
        until(lambda: 'feedshift_log_leading{partition="0"} 1' in str(c.get("/v1/admin/nodes/east-log-1/metrics")[1]), 20)
        c.save([checkin(actor, 1) for actor in range(1, 21)], "west-gateway-1")
        start = time.time()
        seen = until(lambda: c.checkins() == 20, 25)
        status, body, headers = c.get("/v1/restaurants/7/counters")
        saw = "%.0f s after the west saved 20 check-ins, the east answers %s with %s, Feedshift-Behind: %s, /readyz %s" % (
            time.time() - start,
            status,
            body.get("checkins", body),
            headers.get("Feedshift-Behind"),
            c.get("/readyz")[0],
        )
        if not seen:
            c.kill("east-log-1")
            start = time.time()
            saw += "; with that node killed, it %s after %.0f s" % (
                "has all 20" if until(lambda: c.checkins() == 20, 30) else "still lacks them",
                time.time() - start,
            )
    verdict(seen, saw)


run(main)
