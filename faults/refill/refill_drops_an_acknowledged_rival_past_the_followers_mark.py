"""A refill drops an acknowledged event that two of its old logs hold, and exits with 0.

In a partition the west acknowledges a like, and its log and control nodes die at once. The leader's disk is lost. The side is started on
old disks and vouched for, and takes another content under that identity. Then the two followers' newest disks turn up, are put in, and
the side is refilled. The followers had not yet marked their last entry as served, and the third disk has served in a later term, so the
entry counts as superseded. It is sent as a plain write, conflicts, and is set aside. Right (P138): both likes count.

control: the nodes die a second after the acknowledgement.
"""

import os
import signal
import time

from fs import T0, Cluster, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, put_back, run, say, snapshot, start


def like(post):
    return {"id": 1, "actor": 1, "time": T0, "type": "like", "post": {"author": 2, "id": post}}


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs = leader, *followers = c.names("west", "log")
        nodes = sorted({*logs, *c.names("west", "control")})

        def leads():
            return 'feedshift_log_leading{partition="0"} 1' in str(c.get(f"/v1/admin/nodes/{leader}/metrics", WEST)[1])

        def likes(post):
            status, body, _ = c.get(f"/v1/users/2/posts/{post}/counters", WEST)
            return [body["likes"]] if status == 200 else None

        need(until(leads, 60), "the preferred leader does not lead")
        c.save([dict(like(9), id=9)], WEST)
        time.sleep(1)
        snapshot(c, nodes)
        c.save([dict(like(9), id=10)], WEST)
        time.sleep(1)
        c.run("local", "partition")
        time.sleep(2)
        need(until(leads, 30), "the leader has changed")
        pids = [c.node(name)["pid"] for name in logs]
        need(c.post([like(1)], WEST)[0] == 200, "the first like is not saved")
        time.sleep(CONTROL)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        c.kill(*c.names("west"))

        put_back(c, nodes)
        start(c, c.names("west"))
        need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 60), "the vouch fails")
        c.save([like(2)], WEST)
        time.sleep(1)

        c.kill(*followers)
        put_back(c, followers, ".newest", ".fork")
        c.run("local", "heal")
        start(c, followers)
        time.sleep(6)
        refill = c.run("refill", "--dc", "west")
        need(refill.returncode == 0, "the refill fails: " + refill.stderr)
        time.sleep(3)
        say([name for node in logs for name in os.listdir(folder(c, node)) if name.startswith("cut-off-log")])
        counts = [need(until(lambda post=post: likes(post), 20), "the west does not serve")[0] for post in (1, 2)]
    return counts == [1, 1], f"the two likes that got 200 count {counts}"


run(main)
