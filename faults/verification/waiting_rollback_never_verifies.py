"""After finish the list node is stopped, and a rollback waits for it while the row store serves. The row nodes'
disks are then replaced one at a time, each only after `local start` has found the one before ready. No rebuilt
copy is ever verified, so after the third every read fails, although all three copies are current.
Control: the same without the rollback."""

import shutil
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, broken, command, main, reach, say, shards, summary


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        c.save([checkin(1 + i % 200, i) for i in range(1, 501)])
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        c.kill("east-list-1")
        time.sleep(4)
        if not CONTROL:
            command(c, "rollback")
            reach(c, "rolling_back")
        if not until(lambda: c.checkins() == 500, 20):
            broken("the row store does not serve")
        for name in c.names("east", "row"):
            c.kill(name)
            shutil.rmtree(c.node(name)["data_dir"])
            r = c.start(name)
            back = until(lambda: all(name in s["live"] for s in shards(c)), 30)
            say("%s: `local start` gave %d %r; it answers reads again: %s | %s" % (name, r.returncode, (r.stdout + r.stderr).strip()[-80:], back, summary(c)))
        say(c.run("nodes", "list").stdout)
        got = until(lambda: c.checkins() == 500, 30)
        answer = c.get("/v1/restaurants/7/counters")[:2]
        if not got:
            command(c, "cutover")
            say("after `cutover` has called the rollback off, reads work:", until(lambda: c.checkins() == 500, 30))
        verdict(got, "after the last row node was rebuilt, a read gave %r" % (answer,))


main(run)
