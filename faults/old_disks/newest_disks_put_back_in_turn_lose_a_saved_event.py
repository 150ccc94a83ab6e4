"""Putting a stopped side's newest disks back one node at a time erases an acknowledged event from all three.

The west is started on old disks by mistake, stops, and says "Bring back its newest disks". One partition had saved one
more entry since the old copy, during a partition of the link. Each returning node takes that entry for an uncommitted
one, since the stopped group has begun a later term, and cuts it off.
With `control`, the three disks are put back at once.
"""

import os
import re
import shutil
import signal
import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, run, set_up_failed, start

WEST = "west-gateway-1"


def main():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "2") as c:
        logs = c.names("west", "log")
        folder = lambda name: c.node(name)["data_dir"]

        def position():
            time.sleep(0.4)
            text = c.get("/v1/admin/nodes/west-log-1/metrics", WEST)[1]
            return next(line for line in text.splitlines() if re.match(r'feedshift_log_position.*(west.*"0"|"0".*west)', line))

        actors = {}  # one for each partition
        for actor in range(1, 30):
            before = position()
            c.save([checkin(actor, 1, restaurant=1)], WEST)
            actors[position() != before] = actor
            if len(actors) == 2:
                break
        busy, quiet = actors[False], actors[True]
        time.sleep(7)  # the preferred leaders take over
        pids = [c.node(name)["pid"] for name in logs]
        [os.kill(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(0.1)
        [shutil.copytree(folder(name), folder(name) + ".old") for name in logs]
        [os.kill(pid, signal.SIGCONT) for pid in pids]
        for id in range(2, 7):
            c.save([checkin(busy, id)], WEST)
        if not until(lambda: c.checkins() == 5, 30):
            set_up_failed("the east does not show the events")
        c.run("local", "partition")
        c.save([checkin(quiet, 2, restaurant=8)], WEST)
        if not until(lambda: c.checkins(8, WEST) == 1, 20):
            set_up_failed("the west does not show its event")

        saved_at = position()
        c.kill(*logs)
        for name in logs:
            os.rename(folder(name), folder(name) + ".newest")
            os.rename(folder(name) + ".old", folder(name))
        c.run("local", "heal")
        start(c, logs)
        if not until(lambda: "has stopped" in str(c.get("/v1/users/1/posts", WEST)[1]), 90):
            set_up_failed("the west does not stop")

        for names in [logs] if CONTROL else [[name] for name in logs]:
            c.kill(*names)
            for name in names:
                shutil.rmtree(folder(name))
                os.rename(folder(name) + ".newest", folder(name))
            joins = lambda: c.log(names[0]).count("is current at")
            before = joins()
            start(c, names)
            until(lambda: joins() > before, 20)
        c.kill(*c.names("west", "gateway"))  # see side_stays_stopped_after_its_newest_disks_return.py
        start(c, c.names("west", "gateway"))
        stopped = lambda: "has stopped" in str(c.get("/v1/users/1/posts", WEST)[1])
        until(lambda: c.checkins(8) == 1 or stopped(), 30)
        how = "the west went on"
        if stopped():
            how = "the west stopped again, and refill exits with %d" % c.run("refill", "--dc", "west").returncode
        if not until(lambda: c.checkins(7, WEST) == 5, 30):
            set_up_failed("the west does not serve: " + how)
        until(lambda: c.checkins(8) == 1, 10)
        print("the log's position was %s, and is %s" % (saved_at.split()[-1], position().split()[-1]))
        print("the east is behind by", c.get("/v1/restaurants/8/counters")[2].get("Feedshift-Behind"))
        print("a further write gets", c.post([checkin(quiet, 3, restaurant=9)], WEST)[:2])
        for name in logs:
            print("\n".join([line[11:230] for line in c.log(name).splitlines() if "Peer:" not in line][-8:]))
        counts = [c.checkins(8, gateway) for gateway in (WEST, "east-gateway-1")]
    verdict(counts == [1, 1], "with all newest disks back, %s; the acknowledged event counts %s in the west and %s in the east" % (how, *counts))


run(main)
