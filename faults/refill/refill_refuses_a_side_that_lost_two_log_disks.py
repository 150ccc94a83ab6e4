"""`refill` refuses a data center that has lost two disks of a log group, so the runbook's way out is closed.

Control is on other nodes than the log, as for most partitions of a cluster with more than three log nodes. Two log nodes
come back with empty disks, and the third keeps running. The group stays down and every call gets 503, as promised. But
`refill` says that the side "is serving and has its whole log", since the third replica alone answers its question.
With `control`, the third log node is restarted too.
"""

import shutil
import subprocess
import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, give_control_its_own_nodes, run, set_up_failed


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1")
    give_control_its_own_nodes(c, "west")
    with c:
        c.save([checkin(1, id) for id in range(1, 101)], "west-gateway-1")
        if not until(lambda: c.checkins() == 100, 30):
            set_up_failed("the east does not show the events")
        lost = ["west-log-1", "west-log-2"]
        c.kill(*lost, *(["west-log-3"] if CONTROL else []))
        for name in lost:
            shutil.rmtree(c.node(name)["data_dir"])
        for name in lost + (["west-log-3"] if CONTROL else []):
            subprocess.Popen([c.bin, "local", "start", name, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if not until(lambda: all("two members have lost their disks" in c.log(name) for name in lost), 120):
            set_up_failed("the empty nodes do not say that two disks are lost")
        time.sleep(4)
        write, read = c.post([checkin(1, 101)], "west-gateway-1")[0], c.get("/v1/users/1/counters", "west-gateway-1")[0]
        print("in the west, a write gets %d and a read %d" % (write, read))

        refill = c.run("refill", "--dc", "west", timeout=200)
        count = until(lambda: c.checkins(gateway="west-gateway-1"), 20)
    verdict(
        refill.returncode == 0 and count == 100,
        "a write got %d and a read %d; refill exits with %d (%s); the west then %s"
        % (
            write,
            read,
            refill.returncode,
            (refill.stderr.strip().splitlines() or [""])[-1] if refill.returncode else "done",
            "counts %d of 100" % count if count else "still gives 503",
        ),
    )


run(main)
