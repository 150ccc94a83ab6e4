"""After writes on old disks, one order of putting the newest disks back leaves control without a leader.

Control has nodes of its own. One of its disks comes first, then the log's, and then control's other two together.
Right: the side serves again, with the history of its newest disks. With `control`, all six are put back at once.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until
from log_lib import give_control_its_own_nodes
from loss_lib import CONTROL, SMALL, WEST, detail, folder, need, put_back, run, snapshot, start


def main():
    c = Cluster(launcher(), *SMALL, "--partitions", "1")
    give_control_its_own_nodes(c, "west")
    with c:
        logs, controls = c.names("west", "log"), c.names("west", "control")
        time.sleep(7)  # the preferred leaders take over
        snapshot(c, logs + controls)
        c.save([checkin(1, id) for id in range(3)], WEST)
        need(until(lambda: c.checkins() == 3, 20), "the east does not show the events")
        c.run("local", "partition")
        c.kill(*logs, *controls)
        put_back(c, logs + controls)
        start(c, logs + controls)
        need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 60), "the vouch fails")
        c.save([checkin(1, id, restaurant=8) for id in range(100, 105)], WEST)
        time.sleep(1)
        c.run("local", "heal")
        need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 60), "the west does not stop")

        for names in [logs + controls] if CONTROL else [controls[:1], logs, controls[1:]]:
            c.kill(*names)
            for name in names:
                shutil.rmtree(folder(c, name))
                shutil.move(folder(c, name) + ".newest", folder(c, name))
            start(c, names)
            time.sleep(8)
        right = until(lambda: [c.checkins(restaurant, WEST) for restaurant in (7, 8)] == [3, 0], 45)
        return right, "with all its newest disks, the west answers " + detail(c.get("/v1/restaurants/7/counters", WEST))


run(main)
