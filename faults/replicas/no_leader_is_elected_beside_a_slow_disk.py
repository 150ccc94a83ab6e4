"""With one log node down and slow syncs on one other, no leader is ever elected, and the data center takes no writes and serves no reads.

One follower of the east's partition 0 gets syncs of 250 ms, and writes go on. Then that partition's leader is killed.
Right: writes resume within seconds. With `control`, the syncs take 20 ms.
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
    sync_ms = 20 if "control" in sys.argv[2:] else 250
    ids = iter(range(0, 10**6, 16))

    def write():
        first, began = next(ids), time.time()
        status, body, _ = c.post([checkin(actor, first + actor) for actor in range(16)])
        return status, round(time.time() - began, 1), body.get("detail") if isinstance(body, dict) else body

    def leads(name):
        return 'feedshift_log_leading{partition="0"} 1' in str(c.get("/v1/admin/nodes/%s/metrics" % name)[1])

    with c:
        c.save([checkin(99, 1)])
        logs = c.names("east", "log")
        if not until(lambda: leads(logs[0]), 90, 1):
            raise RuntimeError("the preferred leader did not take over")
        shim.set(logs[2], slow_ms=sync_ms)
        before = [write()[:2] for _ in range(3)]
        if not leads(logs[0]):
            raise RuntimeError("the leader changed by itself")
        c.kill(logs[0])
        began, last = time.time(), []
        right = until(lambda: last.append(write()) or last[-1][0] == 200, 40)
        saw = "with one follower's syncs at %d ms writes gave %s, and %d s after the leader was killed %s" % (sync_ms, before, time.time() - began, last[-1])
        if not right:
            saw += "; a read gives %d" % c.get("/v1/restaurants/7/counters")[0]
            shim.set(logs[2], slow_ms=0)
            began = time.time()
            if until(lambda: write()[0] == 200, 30):
                saw += "; writes came back %.0f s after the disk was fast again" % (time.time() - began)
    verdict(right, saw)


run_main(main)
