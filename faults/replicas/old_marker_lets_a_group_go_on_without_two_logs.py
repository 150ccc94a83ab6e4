"""The marker of a cluster's first start stays for good, and lets a group that lost two logs go on from a stale third.

The link is cut, and west-log-3 is down. The other two acknowledge five events. Then west-log-1 loses its whole disk, and west-log-2 its
folders `log-0` and `control`. Nobody passes --new-cluster. The runbook says that a group in which two replicas have no ballot stays down. It goes on without the five
events, and nothing tells the operator to have them sent again.
With `control`, west-log-2 loses its marker too.
"""

import os
import shutil

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, run, start


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        one, two, three = logs = c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        need(until(lambda: c.checkins() == 1, 30), "the east does not show the event")
        c.run("local", "partition")
        c.kill(three)
        c.save([checkin(1, id) for id in range(2, 7)], WEST)
        need(until(lambda: c.checkins(7, WEST) == 6, 30), "the west does not show its events")
        others = c.names("west", "gateway") + c.names("west", "list")
        c.kill(one, two, *others)
        shutil.rmtree(folder(c, one))
        for name in "log-0", "control":
            shutil.rmtree(os.path.join(folder(c, two), name))
        if CONTROL:
            os.remove(os.path.join(folder(c, two), "new-cluster"))
        c.run("local", "heal")
        start(c, logs + others)
        until(lambda: c.checkins(7, WEST) is not None, 30)
        count, write = c.checkins(7, WEST), c.post([checkin(1, 7)], WEST)[0]
        warned = any("two members have lost their disks" in c.log(name) for name in logs)
        need(warned or count is not None, "the group neither goes on nor names the loss")
    return count in (None, 6), "the nodes %s that two logs are lost; a counter that was 6 is %s, and a write gets %d" % (
        "say" if warned else "do not say",
        count,
        write,
    )


run(main)
