"""A gateway that restarts soon after a partition forgets the time behind, so a chain of refreshes misses a post for good.

A post is 85 s old when the link is cut for 75 s. After the heal a gateway restarts, the app refreshes there, the post is sent,
and the app refreshes again. Without the time behind, the post is under two minutes old, so the chain must show it, or give an error.
With `control`, the gateway is not restarted.
"""

import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, need, run

FEED = "/v1/restaurants/7/feed"


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        now = lambda: int(time.time() * 1000)
        shown, top = [], None

        def refresh():
            nonlocal top
            time.sleep(1)
            got = need(until(lambda: (a := c.get(FEED + ("?newer_than=" + top if top else "")))[0] != 503 and a[0] and a, 15), "no page")
            if got[0] == 200:
                shown.extend(int(e["id"]) for e in got[1]["entries"])
                top = got[1].get("top") or top
            return got[0]

        c.save([checkin(1, 1, time=now() - 600_000), checkin(1, 2, time=now())])
        need(until(lambda: c.checkins() == 2, 20), "the posts are not shown")
        refresh()
        held = checkin(2, 100, time=now() - 85_000)
        c.run("local", "partition")
        need(until(lambda: c.get(FEED)[2].get("Feedshift-Behind"), 15), "the east is not behind")
        behind_from = now()
        time.sleep(75)
        behind = now() - behind_from
        c.run("local", "heal")
        need(until(lambda: (a := c.get(FEED))[0] == 200 and not a[2].get("Feedshift-Behind"), 15), "the east does not catch up")
        time.sleep(1.5)
        if not CONTROL:
            c.kill(EAST)
            c.start(EAST)
        c.save([checkin(1, 3, time=now())])
        need(until(lambda: c.checkins() == 3, 10), "the post is not shown")
        statuses = [refresh()]
        c.save([held])
        need(until(lambda: c.checkins() == 4, 10), "the held post is not counted")
        age = (now() - held["time"] - behind) / 1000
        need(age < 120, "the machine is too slow: the post is %d s old" % age)
        statuses += [refresh(), refresh()]
    return 100 in shown or statuses != [
        200
    ] * 3, "post 100 entered the feed %d s after its time, not counting %d s behind; the refreshes got %s and showed %s" % (age, behind / 1000, statuses, shown)


run(main)
