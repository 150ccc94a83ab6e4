"""Beside a dead machine, a log node restarts within seconds, but cannot enter Raft for 65 s. The side then stays down for good, with sound disks.

Promise (docs/guarantees.md): "If only its process was stopped or crashed, and is back within a minute, one peer that has kept running is enough."
Trigger: the restarted node's disk is full for 65 s. With FAULT=pause, its live peer is paused for that time instead.
Control: the fault lasts 15 s.
"""

import os
import signal
import time

from fs import checkin, launcher, until
from loss_lib import CONTROL, need, run, say
from quorum_lib import ENOSPC
from sickness_lib import SmallRig

LINES = ["e%d east 1 log,control,row" % i for i in (1, 2, 3)] + ["g1 east 1 gateway"]
PAUSES = os.environ.get("FAULT") == "pause"


def main():
    with SmallRig(launcher(), LINES, "--shards", "1", "--partitions", "1", "--store", "row") as c:
        c.stop("e3")
        c.save([checkin(9, 1)], "g1")
        need(until(lambda: c.count("g1") == 1, 30), "two nodes do not serve")
        time.sleep(3)
        c.stop("e2")
        c.procs["e1"].send_signal(signal.SIGSTOP) if PAUSES else c.disks(("w", "/data/e2/log-0/", ENOSPC))
        c.start("e2")
        began = time.time()
        need(until(lambda: c.monitor("e2", "/readyz")[0], 40), "e2 does not start")
        say("e2 is back after %.0f s" % (time.time() - began))
        time.sleep(max(0, began + (15 if CONTROL else 65) - time.time()))
        c.procs["e1"].send_signal(signal.SIGCONT) if PAUSES else c.disks()
        began = time.time()
        served = until(lambda: c.post("g1", [checkin(9, 2)])[0] == 200 and c.count("g1") == 2, 40)
        say("exits", dict(c.exits), c.log("e2")[-1500:])
        return bool(served), "serves %.0f s after the fault" % (time.time() - began) if served else "still down 40 s after the fault: %s" % (
            c.post("g1", [checkin(9, 2)]),
        )


run(main)
