"""After a refill, a chain of refreshes of a long feed gets 410, although the feed has gained no post.

Promise (docs/api.md, Refreshing): a refresh gets 410 only if "a side is behind for so long that the feed gains 1,000 posts", or after five minutes of
an abandonment. Here the feed's 1,200 posts are a year old, and the side was away for under a minute.
Trigger: the west loses its log and control disks and is refilled. An app then opens the feed in the west and refreshes it every 2 s for 160 s.
Control: the west's nodes are killed and started again with their disks.
"""

import shutil
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, run, say, start

FEED = "/v1/restaurants/%d/feed?limit=20"


def main():
    with Cluster(launcher(), *SMALL, "--list-copies", "1") as c:
        c.save([checkin(1 + i % 50, i, time=int(time.time() - 365 * 86400) * 1000 + i) for i in range(1200)])
        c.save([checkin(100 + i % 50, i, 8, time=int(time.time() - 365 * 86400) * 1000 + i) for i in range(900)])
        need(until(lambda: c.checkins(7, WEST) == 1200 and c.checkins(8, WEST) == 900, 20), "the posts have not reached the west")
        time.sleep(3)
        lost, began = sorted({*c.names("west", "log"), *c.names("west", "control")}), time.time()
        c.kill(*lost)
        for name in [] if CONTROL else lost:
            shutil.rmtree(folder(c, name))
        start(c, lost)
        if not CONTROL:
            need(until(lambda: c.run("refill", "--dc", "west").returncode == 0, 60, 3), "the refill failed")

        def fresh(path):
            answer = c.get(path, WEST, headers={"Feedshift-Time": "%d" % (time.time() * 1000)})
            return answer[0] in (200, 410) and not answer[2].get("Feedshift-Behind") and answer

        need(until(lambda: fresh(FEED % 7), 60), "the west does not serve")
        say("the west serves again after %.0f s" % (time.time() - began))
        time.sleep(5)
        top, other = (need(until(lambda: fresh(FEED % place), 20), "no first page")[1]["top"] for place in (7, 8))
        say("the top of 900 posts that are a year old has %d characters" % len(other))
        opened = time.time()
        while time.time() < opened + 160:
            status, page, _ = need(until(lambda: fresh(FEED % 7 + "&newer_than=" + top), 20), "no refresh")
            if status == 410:
                return False, "a refresh got 410 after %.0f s, with no new post and no fault: %s" % (time.time() - opened, page["detail"])
            need(not page["entries"], "a refresh has entries")
            time.sleep(2)
        return True, "no refresh got 410 in 160 s"


run(main)
