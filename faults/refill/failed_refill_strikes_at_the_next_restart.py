"""A `refill` that failed leaves its order on the nodes for good. Much later, a plain restart of a log node sets its logs aside, and it never rejoins.

The west restarts during a partition, and waits. `refill` is begun, a row node dies meanwhile, and the command exits with 3 having
restarted nothing. The link returns, the west serves with all its data, and `refill` now refuses it. Then west-log-1 is restarted.
With `control`, `refill` is never run.
"""

import os
import threading

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, revive, run, say, start, tail


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs, row = c.names("west", "log"), c.names("west", "row")[-1]
        c.save([checkin(1, id) for id in range(1, 11)], WEST)
        need(until(lambda: c.checkins() == 10, 30), "the east does not show the events")
        c.run("local", "partition")
        c.kill(*logs)
        start(c, logs)
        need(until(lambda: any("feedshift vouch" in c.log(name) for name in logs), 60), "the west does not wait")
        if not CONTROL:
            threading.Timer(9, c.kill, [row]).start()
            refill = c.run("refill", "--dc", "west")
            say("refill exits with %d: %s" % (refill.returncode, refill.stderr.strip()[-200:]))
            need(refill.returncode != 0, "the refill was not interrupted")
        c.run("local", "heal")
        revive(c, "west")
        c.save([checkin(1, id) for id in range(11, 21)], WEST)
        need(until(lambda: c.checkins(7, WEST) == 20 == c.checkins(), 60), "the west does not serve again")
        need(until(lambda: c.get("/readyz", WEST)[0] == 200, 30), "the west is not ready")

        rejoined = []
        for name in logs[:2]:
            before = c.log(name).count(name + " is ready")
            c.kill(name)
            start(c, [name])
            rejoined.append(until(lambda: c.log(name).count(name + " is ready") > before, 20))
            print(tail(c, name, 4))
            say(name, "has", sorted(os.listdir(folder(c, name))))
        write = until(lambda: c.post([checkin(1, 21)], WEST)[0] == 200, 5)
        read = c.get("/v1/restaurants/7/counters", WEST)[0]
        aside = sum(f.startswith("before-refill") for name in logs for f in os.listdir(folder(c, name)))
    return (
        all(rejoined) and write and read == 200,
        "of two log nodes that were restarted in turn, %d rejoined, and %d logs were set aside; the west then %s writes, and a read gets %d"
        % (sum(rejoined), aside, "takes" if write else "refuses", read),
    )


run(main)
