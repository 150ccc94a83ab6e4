"""A log follower's disk takes fewer bytes a second than the writes bring.

It cannot stay in its group unless everyone's writes slow down to its pace. Right: the writes go on without it, it says
that it is out, and it is back with every event soon after its disk is sound again. It needs a C compiler for diskfault.c.
"""

import time

from fs import Cluster, checkin, launcher, until
from log_lib import Disks
from loss_lib import EAST, SMALL, need, run


def main():
    c = Cluster(launcher(), *SMALL, "--partitions", "1")
    disks = Disks(c)
    with c:
        leader, _, slow = c.names("east", "log")

        def shows(node, line):
            return line in str(c.get(f"/v1/admin/nodes/{node}/metrics", EAST)[1])

        need(until(lambda: shows(leader, 'feedshift_log_leading{partition="0"} 1'), 60), "the preferred leader does not lead")
        current = 'feedshift_raft_current{group="0"} '
        need(shows(slow, current + "1"), "the follower is not current")
        disks.set("s", f"/{slow}/log-0/raft/0", errno=0, delay_ms=4000)
        saved, failed, is_out, end = 0, 0, False, time.time() + 15
        while time.time() < end:
            events = [checkin(1 + id % 50, id, text="x" * 25_000) for id in range(saved, saved + 20)]
            if c.post(events, EAST)[0] == 200:
                saved += len(events)
            else:
                failed += 1
            is_out = is_out or shows(slow, current + "0")
            time.sleep(0.1)
        disks.set()
        is_back = until(lambda: shows(slow, current + "1"), 30)

        c.kill(leader)
        c.save([checkin(1, saved)], EAST)
        is_whole = until(lambda: c.checkins() == saved + 1, 20)
        saw = f"{saved} events were saved and {failed} writes failed; out meanwhile: {is_out}; back afterwards: {is_back}; all count: {is_whole}"
        return failed == 0 and is_out and is_back and is_whole, saw


run(main)
