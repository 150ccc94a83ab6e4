"""If one newer log disk turns up after a refill, `refill` refuses to take its acknowledged events.

The west saves five events during a partition, and loses its log machines. It is refilled on empty disks. Then one of the old
disks turns up. The runbook says: "If newer disks turn up later, put them in and refill again." The node on that disk stays out and
asks for an empty folder, and `refill` says that the west "has its whole log", with or without --again.
With `control`, two disks turn up.
"""

import os
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, put_back, run, say, start, tail


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs = c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        need(until(lambda: c.checkins() == 1, 30), "the east does not show the event")
        c.run("local", "partition")
        c.save([checkin(1, id) for id in range(2, 7)], WEST)
        need(until(lambda: c.checkins(7, WEST) == 6, 30), "the west does not show its events")
        time.sleep(1)
        c.kill(*c.names("west"))
        for name in logs:
            os.rename(folder(c, name), folder(c, name) + ".found")
        time.sleep(2)
        c.run("local", "heal")
        need(c.run("refill", "--dc", "west").returncode == 0, "the first refill fails")
        need(until(lambda: c.checkins(7, WEST) == 1, 20), "the west counts %s" % c.checkins(7, WEST))

        found = logs[1:] if CONTROL else logs[2:]
        c.kill(*found)
        put_back(c, found, ".found", ".refilled")
        start(c, found)
        until(lambda: "stays out of Raft" in "".join(c.log(found[0]).splitlines()[-3:]), 20)
        print(tail(c, found[0], 2))
        for flags in [], ["--again"]:
            refill = c.run("refill", "--dc", "west", *flags)
            say("refill", *flags, "exits with %d: %s" % (refill.returncode, refill.stderr.strip()[-200:]))
            if refill.returncode == 0:
                break
        until(lambda: c.checkins(7, WEST) == 6 == c.checkins(), 8)
        counts = c.checkins(7, WEST), c.checkins()
    return counts == (6, 6), "refill exits with %d; of 6 acknowledged events, the west counts %s and the east %s" % (refill.returncode, *counts)


run(main)
