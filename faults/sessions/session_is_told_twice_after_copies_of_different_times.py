"""A session posts and reads in the west, and then posts in the east. Both sides go back to copies from before that, the west to an earlier one, so it stops.
The session gets 409 in the east, sends both posts again, and goes on with that answer's header, as it is told to.
Right: it reads its posts, and gets no second 409. Wrong: 503 until the west is refilled, and then 409 again.

control: the session does not read between its posts, so its token is not a joined one.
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
    c.save([checkin(3, 1, 8)], EAST)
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
        session.post(1, WEST)
        if not CONTROL:
            need(until(lambda: session.read(WEST) == (200, 1), 30), "the post is not shown")
        session.post(2, EAST)
        say("parts of its token:", session.headers[HEADER].count(".") + 1)
        c.kill(*east, *west)
        put_back(c, east + west)
        start(c, east + west)
        await_the_wests_stop(c)
        grow_the_east(c)
        time.sleep(3)
        got = []

        def read_and_resend():
            got.append(session.read(EAST))
            if got[-1][0] == 409:
                session.post(1, EAST)
                session.post(2, EAST)

        for _ in range(3):
            read_and_resend()
        refill_the_west(c)
        for _ in range(2):
            read_and_resend()
    return [status for status, _ in got].count(409) == 1, "(status, own posts): %s while the west has stopped, and %s after its refill" % (got[:3], got[3:])


run(main)
