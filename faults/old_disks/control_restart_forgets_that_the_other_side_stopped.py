"""Both sides go back to copies of their disks, the west to an earlier one, so it stops. Nobody vouches. The west is shut down, and the
east's control nodes restart one at a time. A session that had posted in the east after both copies, and last read in the west, reads in the east.
Right: 503 or 409, and 409 in the end. Wrong: 200 without the post, and no 409 ever.

control: no node of the east restarts.
"""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, need, put_back, run, say, snapshot, start

HEADER = "Feedshift-Session"


class Session:
    def __init__(self, c, user):
        self.c, self.user, self.headers = c, user, {}

    def post(self, id, gateway):
        answer = need(until(lambda: (a := self.c.post([checkin(self.user, id)], gateway, headers=self.headers))[0] == 200 and a, 30), "a post is not saved")
        self.headers = {HEADER: answer[2][HEADER]}

    def read(self, gateway):
        """Gives (status, own posts)."""
        status, body, headers = self.c.get("/v1/users/%d/posts?viewer=%d" % (self.user, self.user), gateway, headers=self.headers)
        if headers.get(HEADER):
            self.headers = {HEADER: headers[HEADER]}
        return status, len(body["entries"]) if status == 200 else 0


def copy_at_different_times(c):
    c.save([checkin(1, 1)], WEST)
    time.sleep(1)
    snapshot(c, c.names("west"))
    c.save([checkin(1, 2)], WEST)
    need(until(lambda: c.checkins() == 2, 30), "the east does not show the events")
    time.sleep(1)
    snapshot(c, c.names("east"))


def grow_the_east(c):
    need(until(lambda: c.post([checkin(2, id) for id in range(10)], EAST)[0] == 200, 60), "the east takes no writes")
    need(until(lambda: c.checkins() == 12, 30), "the east does not show its new events")


def await_the_wests_stop(c):
    need(until(lambda: "has stopped" in detail(c.get("/v1/users/1/posts", WEST)), 120), "the west does not stop")


def refill_the_west(c):
    need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
    time.sleep(3)


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east"), c.names("west")
        copy_at_different_times(c)
        session = Session(c, 5)
        session.post(1, EAST)
        need(until(lambda: session.read(WEST) == (200, 1), 30), "the post is not shown")
        c.kill(*east, *west)
        put_back(c, east + west)
        start(c, east + west)
        await_the_wests_stop(c)
        grow_the_east(c)
        time.sleep(3)

        def peek():
            return c.get("/v1/users/5/posts?viewer=5", EAST, headers=session.headers)[0]

        say("while the west says that it has stopped:", peek())
        c.kill(*west)
        time.sleep(3)
        say("once it is shut down:", peek())
        for name in [] if CONTROL else c.names("east", "control"):
            c.kill(name)
            start(c, [name])
            time.sleep(8)
            need(until(lambda: c.checkins() == 12, 30), "the east does not serve")
            say("after the restart of %s:" % name, status := peek())
            if status == 200:
                break
        got = [session.read(EAST)]
        start(c, west)
        await_the_wests_stop(c)
        refill_the_west(c)
        got += [session.read(EAST), session.read(WEST)]
    return 409 in [status for status, _ in got] and got[0][0] != 200, "(status, own posts) before the west's refill and after it: %s" % got


run(main)
