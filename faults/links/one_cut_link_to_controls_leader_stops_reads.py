"""If only the list node cannot reach only control's leader, every read of the data center fails for as long as that lasts.

What the list node sends to that one node is lost. It still reaches both other control and log replicas, and every gateway reaches it.
Right: reads return within seconds, as they do when that node is down altogether. With `control`, the node is killed instead.
It needs a C compiler, for shim.c.
"""

import os
import sys
import time

from fs import Cluster, checkin, launcher, until, verdict
from reports_lib import Shim, run_main


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5")
    shim = Shim(os.path.join(c.top, "shim"))
    c.env = shim.env()
    with c:
        c.save([checkin(1, 1)])
        leads = lambda: "\nfeedshift_control_leading 1" in str(c.get("/v1/admin/nodes/east-log-1/metrics")[1])
        if not until(lambda: leads() and c.checkins() == 1, 60, 1):
            raise RuntimeError("the preferred leader did not take over")
        if "control" in sys.argv[2:]:
            c.kill("east-log-1")
        else:
            port = c.node("east-log-1")["port"]
            shim.set("east-list-1", mute_from=port, mute_to=port)
        time.sleep(3)
        c.save([checkin(1, 2)])
        right = until(lambda: c.checkins() == 2, 25)
        saw = "a read gives %s" % (c.get("/v1/restaurants/7/counters")[:2],)
        if not right:
            saw += " after 28 s, and east-log-1 %s control" % ("still leads" if leads() else "no longer leads")
    verdict(right, saw)


run_main(main)
