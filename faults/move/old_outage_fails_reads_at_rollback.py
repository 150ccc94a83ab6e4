"""The list node dies in a move and the row copies take over. It is restarted, all is well for 12 s, and the operator rolls back.
The gateway still counts the list node as "down for seconds", gives it only 50 ms, and fails reads with 503 at the change of epoch.
Control: the list node dies and is restarted just after the cutover, so that no read ever met it down.
The list store gets 60 ms of latency, as a cold or busy node has. With the argument `plain` it does not, and the failure is a matter of luck."""

import json
import os
import sys
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, broken, command, failures, main, reach, say, shards, summary, tally


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        if "plain" not in sys.argv:
            c.run("local", "down")
            file = dict(c.file, list_latency_micros=60000)
            with open(os.path.join(c.dir, "cluster.json"), "w") as f:
                json.dump(file, f)
            c.up()
        c.save([checkin(1 + i % 200, i, i % 50) for i in range(1, 2001)])
        t = Traffic(c, write_gap=0.1, read_gap=0.05, readers=8)
        rounds = []
        for _ in range(2):
            command(c, "start", cutover=False)
            reach(c, "ready")
            if CONTROL:
                command(c, "cutover")
                reach(c, "moved")
            c.kill("east-list-1")
            time.sleep(5)
            command(c, "cutover")
            reach(c, "moved")
            c.start("east-list-1")
            if not until(lambda: all(len(s["live"]) == 4 and not s["verifying"] for s in shards(c)), 60):
                broken(summary(c))
            calm = time.time()
            time.sleep(12)
            since = time.time()
            if failures(t.reads, calm):
                broken("reads failed before the rollback: " + tally(t.reads, calm))
            command(c, "rollback")
            reach(c, "idle")
            time.sleep(3)
            bad = failures(t.reads, since)
            say("around the rollback: reads", tally(t.reads, since), [(round(x[1], 3), x[3]) for x in bad[:1]])
            rounds.append(len(bad))
        t.stop()
        verdict(not any(rounds), "reads that failed at each of two rollbacks, with every node up: %s" % rounds)


main(run)
