"""While a sync takes 200 ms, a Raft group that has lost its leader never elects another.

With such disks the data center serves, with acknowledgements in under a second. Then one log node is killed. A vote
costs four syncs in a row, which outlast the fixed election timeout, so the two others raise their terms for ever.
It needs a C compiler for diskfault.c. With `control`, syncs keep their usual speed. SYNC_MS sets the delay.
"""

import os
import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, Disks, detail, run, set_up_failed

SYNC_MS = int(os.environ.get("SYNC_MS", 200))


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1")
    disks = Disks(c)
    with c:
        ids = iter(range(1, 10**6))
        c.save([checkin(1, next(ids))])
        leads = lambda name: 'feedshift_log_leading{partition="0"} 1' in str(c.get("/v1/admin/nodes/%s/metrics" % name)[1])
        if not until(lambda: leads("east-log-1"), 60):
            set_up_failed("the preferred leader does not lead")
        if not CONTROL:
            disks.set("s", "/data/east-log-", errno=0, delay_ms=SYNC_MS)
        start = time.time()
        before = [c.post([checkin(1, next(ids))])[0] for _ in range(20)]
        print("before the kill: %d of 20 writes saved, %.2f s each" % (before.count(200), (time.time() - start) / 20))
        leader = next(name for name in c.names("east", "log") if leads(name))

        c.kill(leader)
        start = time.time()
        saved = until(lambda: c.post([checkin(1, next(ids))])[0] == 200, 60)
        saw = "with %s killed, %s %.0f s" % (leader, "a write was saved after" if saved else "no write was saved for", time.time() - start)
        if not saved:
            read = c.get("/v1/users/1/counters")
            saw += "; a read gets %s" % ((read[0], detail(read[1])),)
            disks.set()
            start = time.time()
            back = until(lambda: c.post([checkin(1, next(ids))])[0] == 200, 30)
            saw += "; with quick syncs again, writes %s after %.1f s" % ("resume" if back else "still fail", time.time() - start)
    verdict(saved, saw)


run(main)
