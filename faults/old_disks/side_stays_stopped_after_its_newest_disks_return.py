"""A data center that stopped on old disks does not go on when all its newest disks are put back.

The west's three log and control nodes are started on old disks by mistake. It stops, and says "Bring back its newest
disks". They are put back. Its gateways, which kept running, then give the same 503 for ever, since they take control's
word for a deposed leader's. With `control`, the gateways are restarted along with those nodes.
"""

import os
import shutil
import signal
import time

from fs import Cluster, alive, checkin, launcher, until, verdict
from log_lib import CONTROL, detail, run, set_up_failed, start

WEST = "west-gateway-1"


def main():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1") as c:
        logs = c.names("west", "log")
        folder = lambda name: c.node(name)["data_dir"]
        pids = [c.node(name)["pid"] for name in logs]
        [os.kill(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(0.3)
        [shutil.copytree(folder(name), folder(name) + ".old") for name in logs]
        [os.kill(pid, signal.SIGCONT) for pid in pids]
        c.save([checkin(1, id) for id in range(1, 11)], WEST)
        if not until(lambda: c.checkins() == 10, 30):
            set_up_failed("the east does not show the events")

        c.kill(*logs)
        for name in logs:
            os.rename(folder(name), folder(name) + ".newest")
            os.rename(folder(name) + ".old", folder(name))
        start(c, logs)
        if not until(lambda: "has stopped" in str(c.get("/v1/users/1/posts", WEST)[1]), 90):
            set_up_failed("the west does not stop")

        c.kill(*logs, *(c.names("west", "gateway") if CONTROL else []))
        for name in logs:
            shutil.rmtree(folder(name))
            os.rename(folder(name) + ".newest", folder(name))
        began = time.time()

        def serves():
            start(c, [name for name in c.names("west") if not alive(c.node(name)["pid"])])  # as a supervisor would
            return c.checkins(gateway=WEST) == 10

        right = until(serves, 60, 1)
        read, write = c.get("/v1/restaurants/7/counters", WEST), c.post([checkin(1, 11)], WEST)
        saw = "%.0f s after the newest disks came back, a write gets %d, and a read %d: %s" % (time.time() - began, write[0], read[0], detail(read[1]))
        if not right:
            print(c.run("local", "status").stdout)
            refill = c.run("refill", "--dc", "west", timeout=60)
            saw += "; that refill exits with %d: %s" % (refill.returncode, refill.stderr.strip()[-100:])
    verdict(right, saw)


run(main)
