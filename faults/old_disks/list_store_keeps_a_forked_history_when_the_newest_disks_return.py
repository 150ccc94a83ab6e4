"""When a stopped side gets its newest disks back, its list store keeps the abandoned history, and answers wrongly for good.

The west is restored to old disks during a partition, is vouched for, takes three writes, and stops when the link
returns. As its 503 and the runbook advise, the newest disks of all its log, control and row nodes are then put back, and
its gateways restarted. The list node has no such disk, and nothing tells it to restart. It still holds the three writes, at
the offsets of three saved events, which it skips: a deleted post is back, and two posts are missing, in the west only.
With `control`, the west takes no writes while it is on the old disks.
"""

import os
import shutil
import signal
import time

from fs import T0, Cluster, alive, checkin, launcher, until, verdict
from log_lib import CONTROL, detail, run, set_up_failed, start

WEST = "west-gateway-1"


def posts(c, gateway):
    status, body, headers = c.get("/v1/users/1/posts", gateway)
    return sorted(int(e["id"]) for e in body["entries"]) if status == 200 and not headers.get("Feedshift-Behind") else None


def main():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1") as c:
        disks = c.names("west", "log") + c.names("west", "row")
        folder = lambda name: c.node(name)["data_dir"]
        c.save([checkin(1, 1)], WEST)
        if not until(lambda: posts(c, "east-gateway-1") == [1], 30):
            set_up_failed("the east does not show the first post")
        pids = [c.node(name)["pid"] for name in disks]
        [os.kill(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(0.3)
        [shutil.copytree(folder(name), folder(name) + ".old") for name in disks]
        [os.kill(pid, signal.SIGCONT) for pid in pids]

        saved = [{"id": 2, "actor": 1, "time": T0 + 2, "type": "delete", "post": {"author": 1, "id": 1}}]
        for event in saved + [checkin(1, id) for id in range(3, 31)]:
            c.save([event], WEST)
            time.sleep(0.15)
        right = list(range(3, 31))
        if not until(lambda: posts(c, "east-gateway-1") == right == posts(c, WEST), 30):
            set_up_failed("the two sides do not show the saved events")

        c.run("local", "partition")
        c.kill(*c.names("west"))
        for name in disks:
            os.rename(folder(name), folder(name) + ".newest")
            os.rename(folder(name) + ".old", folder(name))
        start(c, c.names("west"))
        if not until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 90) or not until(lambda: c.get("/v1/users/1/posts", WEST)[0] == 200, 60):
            set_up_failed("the west does not serve after the vouch")
        if not CONTROL:
            c.save([checkin(1, id) for id in (101, 102, 103)], WEST)
        time.sleep(2)
        c.run("local", "heal")
        if not until(lambda: "has stopped" in str(c.get("/v1/users/1/posts", WEST)[1]), 60):
            set_up_failed("the west does not stop")
        print("the west says:", detail(c.get("/v1/users/1/posts", WEST)[1]))

        c.kill(*disks, *c.names("west", "gateway"))  # the gateways need it: see side_stays_stopped_...py
        for name in disks:
            shutil.rmtree(folder(name))
            os.rename(folder(name) + ".newest", folder(name))

        def serves():
            start(c, [name for name in c.names("west") if not alive(c.node(name)["pid"])])  # as a supervisor would
            return posts(c, WEST) is not None

        if not until(serves, 90, 1):
            set_up_failed("the west does not go on with its newest disks: %s" % (c.get("/v1/users/1/posts", WEST)[:2],))
        c.save([checkin(1, 31)], WEST)
        right.append(31)
        time.sleep(10)
        west, east = (until(lambda: posts(c, gateway), 20) for gateway in (WEST, "east-gateway-1"))
        first = [c.get("/v1/users/1/posts/1", gateway)[0] for gateway in (WEST, "east-gateway-1")]
        ready = c.get("/readyz", WEST)[0]
    if east != right or west is None:
        set_up_failed("the east shows %s and the west %s" % (east, west))
    verdict(
        west == right,
        "the west (/readyz %d) lacks the posts %s and has %s besides, while the east is right; the deleted post 1 gets %d in the west and %d in the east"
        % (ready, sorted(set(right) - set(west)), sorted(set(west) - set(right)), *first),
    )


run(main)
