"""A refill saves a content that was refused with 409, from the uncommitted end of a deposed leader's log.

A leader writes a like that its peers cannot save, and dies. The identity is then saved with another content, and the first gets 409.
The side is refilled with the dead leader's disk among its old logs. Nothing tells that entry from an acknowledged last one.
It needs a C compiler for diskfault.c. With `control`, the dead leader comes back with an empty disk.
"""

import shutil
import time

from fs import T0, Cluster, launcher, until
from log_lib import Disks
from loss_lib import CONTROL, SMALL, WEST, folder, need, run, start


def like(post):
    return {"id": 1, "actor": 1, "time": T0, "type": "like", "post": {"author": 2, "id": post}}


def main():
    c = Cluster(launcher(), *SMALL, "--partitions", "1")
    disks = Disks(c)
    with c:
        leader, second, third = c.names("west", "log")

        def leads():
            return 'feedshift_log_leading{partition="0"} 1' in str(c.get(f"/v1/admin/nodes/{leader}/metrics", WEST)[1])

        def likes(post):
            status, body, _ = c.get(f"/v1/users/2/posts/{post}/counters", WEST)
            return [body["likes"]] if status == 200 else None

        need(until(leads, 60), "the preferred leader does not lead")
        with open(disks.file, "w") as rules:
            rules.writelines(f"w /{name}/log-0/raft/0 5 0 1000 0 0\n" for name in (second, third))
        time.sleep(0.1)
        need(c.post([like(1)], WEST)[0] != 200, "the first content is saved")
        c.kill(leader)
        disks.set()
        c.save([like(2)], WEST)
        need(c.post([like(1)], WEST)[0] == 409, "the first content is not refused")
        time.sleep(2)

        c.kill(second, third)
        for name in [second, third] + ([leader] if CONTROL else []):
            shutil.rmtree(folder(c, name))
        start(c, [leader, second, third])
        need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
        counts = [need(until(lambda post=post: likes(post), 20), "the west does not serve")[0] for post in (1, 2)]
    return counts == [0, 1], f"the like that got 409 counts {counts[0]}, and the one that got 200 counts {counts[1]}"


run(main)
