"""A friend's post is saved in the west just before that dies. The west is abandoned, and refilled over a minute later, which brings the post to the east.
A chain of refreshes in the east never shows it, and gets no 410. The post is 100 s old when it is saved, only so that the script need not wait for 150 s.

Right: the chain shows the post, or is told to reload. Control: the west is away as long, and returns without having been abandoned.
"""

import time

from fs import checkin, until
from operator_lib import main
from sides_lib import EAST, ROW, WEST, Sides, need, start_all, write

FEED = "/v1/restaurants/7/feed?limit=200"


def body(bin, control):
    with Sides(bin, EAST + WEST, *ROW) as c:
        west, shown, chain = c.names("west"), set(), {"top": None, "reloads": 0, "posts": 0}

        def post_and_refresh():
            chain["posts"] += 1
            write(c, "e1", [checkin(1, chain["posts"], time=int(time.time() * 1000))])
            status, page, _ = c.get("e1", FEED + "&viewer=1" + ("&newer_than=" + chain["top"] if chain["top"] else ""))
            if status == 410:
                chain.update(top=None, reloads=chain["reloads"] + 1)
            elif status == 200:
                need(page["next"] is None, "a refresh has two pages")
                shown.update(entry["author"] for entry in page["entries"])
                chain["top"] = page.get("top") or chain["top"]

        def go_on(seconds):
            until(post_and_refresh, seconds, 2)

        go_on(4)
        c.cut()
        time.sleep(3)  # so that no open pull takes the write across at the heal
        write(c, "w1", [checkin(2, 1, time=int(time.time() * 1000) - 100_000)])
        began = time.time()
        c.stop(*west)
        c.heal()
        if not control:
            c.must("abandon", "--dc", "west")
        go_on(began + 80 - time.time())
        start_all(c, west)
        if not control:
            c.must("refill", "--dc", "west", timeout=200)
        need(until(lambda: "'author': '2'" in str(c.get("e1", FEED)[1]), 60), "the post has not reached the east")
        go_on(8)
        return "2" in shown, "the feed has the west's post; %d refreshes %s it, with %d 410s" % (
            chain["posts"],
            "showed" if "2" in shown else "never showed",
            chain["reloads"],
        )


main(body)
