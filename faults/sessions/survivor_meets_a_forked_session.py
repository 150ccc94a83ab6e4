"""The sound data center answers a session with 200 and without its acknowledged write, and no 409 ever comes.

In a partition the west restarts on old disks, is vouched for, and acknowledges a post at an offset for which the east has another event.
The link returns and the west stops. The app goes to the east, as the runbook says, with its session. The east, which nobody vouched
for, takes the offset for met. The west is then refilled on empty disks, so the post is gone, and the session is not told of that either.
Right (P53, P55): 503 while the post is kept away, and 409 once it is lost.

control: the west writes so much on its old disks that the post's offset lies past the east's mirror.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, folder, need, put_back, run, say, snapshot, start


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        west, logs = c.names("west"), c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        time.sleep(2)
        snapshot(c, logs)
        c.save([checkin(1, id) for id in range(2, 12)], WEST)
        need(until(lambda: c.checkins() == 11, 20), "the east does not show the events")
        c.run("local", "partition")
        c.kill(*west)
        put_back(c, logs)
        start(c, west)
        need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 60), "the vouch fails")
        c.save([checkin(2, id) for id in range(20 if CONTROL else 1)], WEST)
        status, _, headers = c.post([checkin(5, 1)], WEST)
        need(status == 200, "the post is not saved")
        session = {"Feedshift-Session": headers["Feedshift-Session"]}

        def read(gateway):
            status, body, _ = c.get("/v1/users/5/posts?viewer=5", gateway, headers=session)
            return (status, len(body["entries"])) if status == 200 else (status,)

        c.run("local", "heal")
        need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 60), "the west does not stop")
        time.sleep(4)
        stopped = read(EAST)
        say("the east, while the west has stopped:", stopped)

        c.kill(*west)
        for name in logs:
            shutil.rmtree(folder(c, name))
        start(c, west)
        need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
        time.sleep(4)
        refilled = read(EAST), read(WEST)
    return (200, 0) not in (
        stopped,
        *refilled,
    ), f"(status, own posts): the east gives {stopped} while the west has stopped, and the two give {refilled} after the refill"


run(main)
