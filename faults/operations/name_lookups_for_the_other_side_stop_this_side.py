"""While the other data center and its DNS zone are dark, this side cannot reconnect to its own nodes, and its reads stay down.

The nodes have host names, as `deploy` gives them by default, and log and control are on six machines a side. The west is frozen, and
look-ups of its names get no answer, while the east's names resolve at once. Then the east's list node restarts.
Right: the east serves reads again within seconds. With `control`, the west is frozen too, but its names still resolve.
It runs in a private network with its own name server, and so needs `unshare` (root, or user namespaces).
"""

import signal
import sys
import time

from fs import checkin, launcher, until, verdict
from reports_lib import GATEWAYS, NamedCluster, NameServer, enter_private_network, run_main


def main():
    bin, control = launcher(), "control" in sys.argv[2:]
    enter_private_network()
    c = NamedCluster(bin, "--memory-gb", "4.5")
    names = NameServer(c.top)
    read = lambda g: c.get("/v1/restaurants/7/counters", g)[:2]
    serves = lambda: all(read(g)[0] == 200 for g in GATEWAYS[:2])
    with c:
        c.save([checkin(1, 1)])
        if not until(serves, 60):
            raise RuntimeError("the east does not serve")
        c.signal(signal.SIGSTOP, *c.names("west"))
        if not control:
            names.lookup = lambda name: None if name.startswith("west") else "127.0.0.1"
        time.sleep(45)
        if not until(serves, 20):
            raise RuntimeError("the east does not serve before the restart")
        c.kill("east-list-1")
        c.start("east-list-1")
        began = time.time()
        right = until(serves, 90, 1)
        saw = "%d s after its list node restarted, the east's gateways answer %s" % (time.time() - began, [read(g) for g in GATEWAYS[:2]])
        if not right:
            saw += "; the list node itself is %s" % ("ready" if "east-list-1 is ready" in c.log("east-list-1").rsplit("Starting", 1)[1] else "not ready")
            names.lookup = lambda name: "127.0.0.1"
            began = time.time()
            if until(serves, 45, 1):
                saw += "; reads came back %d s after the west's names resolved again" % (time.time() - began)
    verdict(right, saw)


run_main(main)
