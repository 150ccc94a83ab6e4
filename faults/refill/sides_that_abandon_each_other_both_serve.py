"""In a partition, each side's operator abandons the other side. After the heal, both serve without the other's events, and say nothing.

Right: no side gives a stale answer without `Feedshift-Behind` while the other takes writes, and a refill joins them with all events.
Control: only the west is abandoned.
"""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, need, run


def main():
    with Cluster(launcher(), *SMALL) as c:
        c.run("local", "partition")
        c.save([checkin(1, 1)], EAST)
        c.save([checkin(2, 1)], WEST)
        for dc in ["west"] if CONTROL else ["west", "east"]:
            need(c.run("abandon", "--dc", dc).returncode == 0 or dc == "east", "the west was not abandoned")
        c.run("local", "heal")
        time.sleep(12)
        answers = [c.get("/v1/restaurants/7/counters", gateway) for gateway in (EAST, WEST)]
        unwarned = sum(status == 200 and "Feedshift-Behind" not in headers for status, _, headers in answers)
        refill = c.run("refill", "--dc", "west" if answers[0][0] == 200 else "east", timeout=300)
        is_whole = refill.returncode == 0 and until(lambda: c.checkins(7, EAST) == c.checkins(7, WEST) == 2, 20)
        return unwarned < 2 and is_whole, "%d sides served alone; refill gave %d; both have all events: %s" % (unwarned, refill.returncode, is_whole)


run(main)
