"""`import` waits for ever if one gateway freezes, although the other one serves: sending a request has no timeout.

It runs on a private loopback with Ethernet's packet size, since the usual loopback's huge socket buffers swallow a whole request.
So it needs `unshare` (root, or user namespaces). One of the east's two gateways gets SIGSTOP, and an 8 MB file is imported.
Right: the import turns to the other gateway after its 20 s, and ends. With `control`, that gateway is killed instead.
"""

import os
import signal
import sys
import time

from fs import Cluster, checkin, launcher, ndjson, verdict
from reports_lib import enter_private_network, run_main


def main():
    bin, control = launcher(), "control" in sys.argv[2:]
    enter_private_network(mtu=1500)
    with Cluster(bin, "--memory-gb", "4.5") as c:
        path = os.path.join(c.top, "events.ndjson")
        with open(path, "wb") as f:
            f.write(ndjson([checkin(1 + i % 16, i, text=os.urandom(250).hex()) for i in range(14000)]))
        os.kill(c.node("east-gateway-1")["pid"], signal.SIGKILL if control else signal.SIGSTOP)
        began = time.time()
        done = c.run("import", path, timeout=100)
        took, saved, other = time.time() - began, c.checkins(7, "east-gateway-2"), c.post([checkin(99, 1, 8)], "east-gateway-2")[0]
    verdict(
        done.returncode == 0,
        "the import %s after %d s, with %s of 14000 events saved; the other gateway answers a write with %d"
        % ("was still waiting" if done.returncode == 124 else "exited with %d" % done.returncode, took, saved, other),
    )


run_main(main)
