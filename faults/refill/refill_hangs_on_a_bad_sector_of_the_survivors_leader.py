"""A refill never ends if the survivor's leader has one unreadable sector in its log, though both followers are sound.

The lost side copies its stream back only from the leader that sealed it, and starts again there after each refusal.
It needs a C compiler for diskfault.c. With `control`, the unreadable sector is on a follower instead.
"""

import shutil
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, Disks, detail, run, set_up_failed

WEST = "west-gateway-1"


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1")
    disks = Disks(c)
    with c:
        c.save([checkin(1, 0)], WEST)
        for first in range(1, 1001, 20):  # 30 MB, more than a replica keeps in memory
            c.save(
                [
                    {"id": id, "actor": 1, "time": T0 + id, "type": "edit", "post": {"author": 1, "id": 0}, "text": "x" * 30000}
                    for id in range(first, first + 20)
                ],
                WEST,
            )
        edits = lambda gateway: (lambda got: got[1]["edits"] if got[0] == 200 else None)(c.get("/v1/users/1/counters", gateway))
        leads = lambda name: 'feedshift_log_leading{partition="0"} 1' in str(c.get("/v1/admin/nodes/%s/metrics" % name)[1])
        if not until(lambda: edits("east-gateway-1") == 1000 and leads("east-log-1"), 60):
            set_up_failed("the east does not have the events, or its preferred leader does not lead")
        disks.set("r", "/%s/log-0/raft/00000000000000000001.log" % ("east-log-2" if CONTROL else "east-log-1"), start=1 << 20, end=(1 << 20) + 4096)

        c.kill(*c.names("west"))
        for name in c.names("west"):
            shutil.rmtree(c.node(name)["data_dir"])
        began = time.time()
        refill = c.run("refill", "--dc", "west", timeout=130)
        right = refill.returncode == 0 and until(lambda: edits(WEST) == 1000, 20)
        saw = "after %.0f s, refill %s" % (time.time() - began, "exits with %d" % refill.returncode if refill.returncode != 124 else "still runs")
        if not right:
            saw += ", and the west says: %s" % detail(c.get("/v1/users/1/counters", WEST)[1])
            disks.set()
            began = time.time()
            saw += "; with the sector readable, the west %s after %.0f s" % (
                "serves" if until(lambda: edits(WEST) == 1000, 60) else "is still down",
                time.time() - began,
            )
    verdict(right, saw)


run(main)
