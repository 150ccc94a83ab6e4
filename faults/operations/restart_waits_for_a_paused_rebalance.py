"""`nodes restart` waits for the new copies of a rebalance that is paused, and whose replay goes on all the same.

The shards are on the row store. A row node is drained, and the rebalance is paused while the new copies replay. Right: the new copies
stand still, a gateway is restarted, and after `resume` the rebalance ends.
control: the rebalance has ended before the pause."""

import os
import threading
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say


def body(bin, control):
    east = ["e1 east 1 gateway,list"] + ["e%d east 1 log,control,row" % i for i in (2, 3, 4)] + ["e5 east 1 row", "e6 east 1 gateway"]
    west = ["w1 west 1 gateway,list"] + ["w%d west 1 log,control,row" % i for i in (2, 3, 4)]
    with Deployed(bin, east + west, "--partitions", "2", "--shards", "4", "--cut-ms", "100") as c:
        for batch in range(20):
            c.save([checkin(i, 100 * batch + i, text=os.urandom(15000).hex()) for i in range(100)], "e1")
        c.must("migrate", "start", "--dc", "east", "--wait")
        c.must("migrate", "limit", "100" if control else "1", "--dc", "east")
        c.must("nodes", "drain", "e5")
        c.spread()
        time.sleep(3)
        rebalance = threading.Thread(target=c.must, args=("nodes", "rebalance", "--dc", "east", *["--wait"] * control))
        rebalance.start()
        copying = lambda: [s for s in c.shards("east") if set(s["holders"]) - set(s["live"])]
        rebalance.join() if control else until(copying, 30, 0.02)
        if c.call("e1", "POST", "/v1/admin/migration/pause", {})[0] != 202:
            raise SetUp("the pause was not taken")
        if not control and not copying():
            raise SetUp("the rebalance ended before the pause")
        show = lambda: say([(s["holders"], s["live"], s["progress"], s["detail"]) for s in c.shards("east")])
        show()
        pid = c.procs["e6"].pid
        r = c.run("nodes", "restart", "e6", "--timeout", "30")
        c.must("migrate", "limit", "100", "--dc", "east")
        time.sleep(10)
        show()
        stood = control or bool(copying())
        c.must("migrate", "resume", "--dc", "east")
        ended = until(lambda: not any(s["relocating"] for s in c.shards("east")), 90)
        return (
            r.returncode == 0 and c.procs["e6"].pid != pid and stood and ended,
            "nodes restart exited with %d: %s; the paused copies %s; after resume the rebalance %s"
            % (r.returncode, (r.stdout or r.stderr).strip().splitlines()[-1], "stood still" if stood else "went on", "ended" if ended else "did not end"),
        )


main(body)
