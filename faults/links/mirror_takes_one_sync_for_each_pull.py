"""With syncs of 130 ms and a trickle of writes on both sides, the east's mirror falls behind without end, and every read there gets 503.

Each answer to a pull becomes a log entry of its own, however small, so the backlog grows for as long as the disks stay slow.
Right: the east stays fresh, as it does with `control`, where the disks are as slow and the west sends as many events in fewer requests.
It needs a C compiler, for shim.c.
"""

import os
import re
import sys
import time

from fs import Cluster, launcher, verdict
from reports_lib import GATEWAYS, Load, Shim, run_main


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5")
    shim = Shim(os.path.join(c.top, "shim"))
    c.env = shim.env()
    size, gap = (80, 1) if "control" in sys.argv[2:] else (8, 0.09)

    def events_in(dc, home):
        text = c.get("/v1/admin/nodes/%s-log-1/metrics" % dc, dc + "-gateway-1")[1]
        return int(sum(map(float, re.findall(r'^feedshift_log_position\{home="%s".*\} (\S+)$' % home, str(text), re.M))))

    with c:
        loads = [Load(c, GATEWAYS[:2], 7), Load(c, GATEWAYS[2:], 8, first_id=10**6, gap=gap, batch=size)]
        time.sleep(10)
        for name in c.names("east", "log"):
            shim.set(name, slow_ms=130)
        backlog = [time.sleep(10) or events_in("west", "west") - events_in("east", "west") for _ in range(4)]
        now = time.monotonic()
        reads, writes = (loads[0].between(now - 15, now - 5, kinds=(kind,)) for kind in ("read", "write"))
        for load in loads:
            load.stop(0)
    good = lambda calls: sum(x[4] == 200 for x in calls)
    verdict(
        good(reads) >= 0.9 * len(reads) > 0,
        "in the east %d of %d reads and %d of %d writes got 200; every 10 s its mirror lacked %s events"
        % (good(reads), len(reads), good(writes), len(writes), backlog),
    )


run_main(main)
