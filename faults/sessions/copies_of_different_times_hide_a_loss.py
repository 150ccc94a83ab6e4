"""Both sides' disks are put back, the west's to an earlier copy than the east's. Nobody vouches. The west stops, and the east serves.
Two users had posted in the east after both copies, and then read in the west. The east's log grows again.
One reads in the east before the west is refilled, and the other only afterwards.
Right: 409 once (503 until then is fine). Wrong: 404 for the user's own acknowledged post, and never a 409.
control: both copies are of the same moment."""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, need, put_back, run, say, snapshot, start

H = "Feedshift-Session"


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east"), c.names("west")
        c.save([checkin(1, 1)], WEST)
        c.save([checkin(2, 1)], EAST)
        time.sleep(3)
        if not CONTROL:
            snapshot(c, west)
        c.save([checkin(1, 2)], WEST)
        need(until(lambda: c.checkins() == 3, 20), "the east does not show the events")
        time.sleep(2)
        snapshot(c, east + west if CONTROL else east)
        time.sleep(3)
        tokens = {}
        for user in (5, 6):
            wrote = need(until(lambda: (a := c.post([checkin(user, 1)], EAST))[0] == 200 and a, 30), "not saved")
            read = need(until(lambda: (a := c.get("/v1/users/%d/posts/1" % user, WEST, headers={H: wrote[2][H]}))[0] == 200 and a, 30), "not read")
            tokens[user] = read[2][H]
        c.kill(*east, *west)
        put_back(c, east + west)
        start(c, east + west)
        if not until(lambda: c.post([checkin(2, 2)], EAST)[0] == 200, 50):
            need(False, "the east does not serve: " + detail(c.post([checkin(2, 2)], EAST)))
        c.save([checkin(2, id) for id in range(3, 12)], EAST)
        need(until(lambda: c.checkins() == 13, 30), "the east does not show the new events")
        time.sleep(3)
        say("west:", detail(c.get("/v1/users/1/posts/1", WEST))[:200])
        got = {5: [], 6: []}

        def read(user, gateway):
            answer = c.get("/v1/users/%d/posts/1?viewer=%d" % (user, user), gateway, headers={H: tokens[user]})
            tokens[user] = answer[2].get(H, tokens[user])
            say(user, gateway, detail(answer)[:150])
            got[user].append(answer[0])

        read(5, EAST)
        if not CONTROL:
            r = c.run("refill", "--dc", "west")
            need(r.returncode == 0, "the refill fails: " + r.stderr[-400:])
        need(until(lambda: c.checkins(7, WEST) == 13, 40), "the west does not serve")
        time.sleep(5)
        for user in (5, 6):
            read(user, WEST)
            read(user, EAST)
    return all([s for s in seen if s != 503][:1] == [409] for seen in got.values()), "users whose post is lost get %s" % got


run(main)
