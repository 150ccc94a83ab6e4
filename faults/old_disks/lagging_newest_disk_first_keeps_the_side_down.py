"""The newest disks are put back node by node, and the side stays down for good if the first one had missed a partition's last writes.

west-log-3 goes down just after the old copies are taken, and the other two save three more events. The west is then started on the
old disks and stops. Its newest disks return, west-log-3's first. That one takes the stopped group's committed no-op of a new term, since
Rejoin.store refuses only entries that are not internal. The two complete disks then stay out of Raft: "of different histories".
Right: the runbook's "node by node in any order, and it goes on by itself". With `control`, west-log-3's disk returns last.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, detail, folder, need, put_back, run, snapshot, start, tail


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs = c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        time.sleep(3)
        snapshot(c, logs)
        c.kill(logs[2])
        for id in 2, 3, 4:
            c.save([checkin(1, id)], WEST)
        need(until(lambda: c.checkins() == 4, 20), "the east does not show the events")
        c.kill(*logs)
        put_back(c, logs)
        start(c, logs)
        need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 60), "the west does not stop")
        time.sleep(2)

        for name in logs if CONTROL else logs[::-1]:
            c.kill(name)
            shutil.rmtree(folder(c, name))
            shutil.move(folder(c, name) + ".newest", folder(c, name))
            start(c, [name])
            time.sleep(6)
        right = until(lambda: c.checkins(7, WEST) == 4, 30)
        if not right:
            print(tail(c, logs[0], 2))
        return right, "with all its newest disks, the west answers " + detail(c.get("/v1/restaurants/7/counters", WEST))


run(main)
