"""A refill wipes out what told a session of its lost write.

The west acknowledges a post that is not mirrored, and its disks are put back to an earlier copy. The east confirms, since it had seen no more,
so nobody vouches. The log grows past the post's offset. Later the west is refilled, with nothing lost. The session, unused so far, then
gets 200 without its post in both data centers. Right (P55, the changelog of 0.6.0): 409 once, "also after the log has grown again".

control: no refill.
`restart`: in place of the refill, the link is cut and the east's control nodes restart one at a time. Only the east is asked.
"""

import shutil
import sys
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, folder, need, put_back, run, snapshot, start

RESTART = "restart" in sys.argv[2:]


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        west, logs = c.names("west"), c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        need(until(lambda: c.checkins() == 1, 20), "the east does not show the event")
        time.sleep(2)
        snapshot(c, logs)
        c.run("local", "partition")
        status, _, headers = c.post([checkin(5, 1)], WEST)
        need(status == 200, "the post is not saved")
        session = {"Feedshift-Session": headers["Feedshift-Session"]}
        c.kill(*west)
        put_back(c, logs)
        c.run("local", "heal")
        start(c, west)
        c.save([checkin(1, id) for id in range(2, 12)], WEST)
        need(until(lambda: c.checkins() == c.checkins(7, WEST) == 11, 40), "the sides do not show the events")

        def read(gateway):
            status, body, _ = c.get("/v1/users/5/posts?viewer=5", gateway, headers=session)
            return (status, len(body["entries"])) if status == 200 else (status,)

        if RESTART:
            c.run("local", "partition")
            if not CONTROL:
                need(c.run("nodes", "restart", *c.names("east", "control")).returncode == 0, "the restart fails")
        elif not CONTROL:
            c.kill(*logs)
            for name in logs:
                shutil.rmtree(folder(c, name))
            start(c, logs)
            need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
        time.sleep(5)
        got = [read(gateway) for gateway in ([EAST] if RESTART else [EAST, WEST])]
    return set(got) == {(409,)}, f"the session whose post is lost gets (status, own posts) {got}"


run(main)
