"""An old disk that has never joined the stopped group lets a lagging newest disk in, and the side stays down.

west-log-3 goes down just after the old copies are taken, and the other two save three more events. The west is started on the old disks
and stops. west-log-2 is kept out, as when it is a moment slower to rejoin than the others. Here it gets a still older copy after the stop,
which leaves that state without a race. west-log-3's newest disk returns, takes that old disk for the lesser of two newest ones, and
joins the abandoned history. The two complete disks are then of another history.
Right: the runbook's "node by node in any order, and it goes on by itself". With `control`, west-log-2 stays in the group.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, detail, folder, need, put_back, run, snapshot, start, tail


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs = first, late, lagging = c.names("west", "log")

        def swap(name, suffix):
            c.kill(name)
            shutil.rmtree(folder(c, name))
            shutil.move(folder(c, name) + suffix, folder(c, name))
            seen = len(c.log(name))
            start(c, [name])
            need(until(lambda: "Raft group 0" in c.log(name)[seen:], 60), name + " does not start")
            time.sleep(4)

        snapshot(c, [late], ".late")
        c.save([checkin(1, 1)], WEST)
        time.sleep(3)
        snapshot(c, logs)
        c.kill(lagging)
        for id in 2, 3, 4:
            c.save([checkin(1, id)], WEST)
        need(until(lambda: c.checkins() == 4, 20), "the east does not show the events")
        c.kill(*logs)
        put_back(c, logs)
        start(c, logs)
        need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 60), "the west does not stop")
        time.sleep(2)

        if not CONTROL:
            swap(late, ".late")
        for name in lagging, first, late:
            swap(name, ".newest")
        right = until(lambda: c.checkins(7, WEST) == 4, 30)
        if not right:
            print(tail(c, first, 2))
        return right, "with all its newest disks, the west answers " + detail(c.get("/v1/restaurants/7/counters", WEST))


run(main)
