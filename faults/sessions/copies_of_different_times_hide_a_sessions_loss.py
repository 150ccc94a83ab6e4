"""Both sides go back to copies of their disks, the west to an earlier one, and a session is never told of its lost post.

The session posted in the east after both copies, and last read in the west, which took no write after the east's copy. Nobody vouches.
The west stops, since the east has more of its events, and the east's log grows past the post's offset.
Right: 503 or 409, and 409 once the west is refilled. Wrong: 200 without the post.

control: the session last read in the east.
"""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, need, put_back, run, snapshot, start

HEADER = "Feedshift-Session"


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east"), c.names("west")
        c.save([checkin(1, 1)], WEST)
        time.sleep(2)
        snapshot(c, west)
        c.save([checkin(1, 2)], WEST)
        need(until(lambda: c.checkins() == 2, 30), "the east does not show the events")
        time.sleep(2)
        snapshot(c, east)

        def read(gateway, session):
            status, body, headers = c.get("/v1/users/5/posts?viewer=5", gateway, headers={HEADER: session})
            return status, len(body["entries"]) if status == 200 else 0, headers.get(HEADER)

        wrote = need(until(lambda: (a := c.post([checkin(5, 1)], EAST))[0] == 200 and a, 30), "the post is not saved")
        time.sleep(3)
        seen = need(until(lambda: (a := read(EAST if CONTROL else WEST, wrote[2][HEADER]))[:2] == (200, 1) and a, 30), "the post is not shown")

        c.kill(*east, *west)
        put_back(c, east + west)
        start(c, east + west)
        need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 120), "the west does not stop")
        need(until(lambda: c.post([checkin(2, id) for id in range(10)], EAST)[0] == 200, 60), "the east takes no writes")
        need(until(lambda: c.checkins() == 12, 30), "the east does not show its new events")
        stopped = read(EAST, seen[2])[:2]
        need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
        time.sleep(4)
        refilled = read(EAST, seen[2])[:2]
    return stopped[0] in (409, 503) and refilled[0] == 409, f"(status, own posts): {stopped} while the west has stopped, and {refilled} after its refill"


run(main)
