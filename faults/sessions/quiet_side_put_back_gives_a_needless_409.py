"""Apps write only in the east. The west's disks are put back to an earlier copy, and it fetches the east's events again: nothing is lost.
Right: a session that had read in the west goes on. Wrong: 409, "events ... are not in this cluster".
control: the west restarts on its newest disks."""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, need, put_back, run, say, snapshot, start

H = "Feedshift-Session"


def main():
    with Cluster(launcher(), *SMALL) as c:
        west = c.names("west")
        c.save([checkin(1, 1)], EAST)
        time.sleep(2)
        snapshot(c, west)
        c.save([checkin(5, 1)], EAST)
        token = need(until(lambda: (a := c.get("/v1/users/5/posts/1", WEST))[0] == 200 and a, 20), "not shown")[2][H]
        c.kill(*west)
        if not CONTROL:
            put_back(c, west)
        start(c, west)
        need(until(lambda: c.checkins(7, WEST) == 2, 60), "the west does not show all events")
        time.sleep(3)
        got = [c.get("/v1/users/5/posts/1", g, headers={H: token}) for g in (EAST, WEST)]
        say(detail(got[0])[:200])
    return all(a[0] == 200 for a in got), "a session that lost nothing gets %s" % [a[0] for a in got]


run(main)
