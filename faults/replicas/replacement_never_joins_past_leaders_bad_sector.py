"""A log node with a new, empty disk never joins if the leader has one unreadable sector, though the third is sound.

The empty replica copies only from the leader, and asks it again for ever. The group stays at two members.
It needs a C compiler for diskfault.c. With `control`, the unreadable sector is on the follower instead.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, Disks, run, set_up_failed


def is_current(c, name):
    return 'feedshift_raft_current{group="0"} 1' in str(c.get("/v1/admin/nodes/%s/metrics" % name)[1])


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1")
    disks = Disks(c)
    with c:
        for batch in range(20):
            c.save([checkin(1, batch * 50 + i, text="x" * 2000) for i in range(50)])
        leads = lambda name: 'feedshift_log_leading{partition="0"} 1' in str(c.get("/v1/admin/nodes/%s/metrics" % name)[1])
        if not until(lambda: leads("east-log-1"), 60):
            set_up_failed("the preferred leader does not lead")
        bad = "east-log-2" if CONTROL else "east-log-1"
        disks.set("r", "/%s/log-0/raft/00000000000000000001.log" % bad, start=524288, end=524288 + 4096)

        c.kill("east-log-3")
        shutil.rmtree(c.node("east-log-3")["data_dir"])
        start = time.time()
        c.start("east-log-3", disks.env)
        joined = until(lambda: is_current(c, "east-log-3"), 70, 1)
        why = [line for line in c.log("east-log-3").splitlines() if "group 0" in line and "stays out" in line]
        saw = "the empty node %s after %.0f s" % ("has joined" if joined else "has not joined", time.time() - start)
        if not joined:
            saw += ": " + "".join(why[-1:]).split("Replica: ")[-1]
    verdict(joined, saw)


run(main)
