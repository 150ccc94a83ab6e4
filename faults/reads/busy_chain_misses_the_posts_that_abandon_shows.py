"""The west loses its control nodes and saves a post, which the east mirrors but cannot show. Then the rest of the west dies. An east feed gains 1,000 posts
meanwhile, so its chain of refreshes goes on by the clock, and is owed a 410 once the missing posts are there. `abandon --show-rest` shows the mirrored post, but the east
counts as behind for as long as the west is abandoned. So the chain neither shows the post nor gets its 410.
The post is 100 s old when it is saved, only so that the script need not wait for 150 s.

Right: the chain shows the post, or is told to reload. Control: the feed gains only 100 posts.
"""

import functools
import time

from fs import until
from operator_lib import main, say
from reads_lib import Chain, ids, now, post
from sides_lib import APART, EAST, ROW, Sides, need, write


def body(bin, control):
    with Sides(bin, EAST + APART, *ROW) as c:
        get, count = functools.partial(c.get, "e1"), [0]
        chain = Chain(get, "/v1/restaurants/7/feed", limit=200)

        def post_and_refresh():
            count[0] += 1
            write(c, "e1", [post(1, count[0], now())])
            chain.refresh()

        write(c, "e1", [post(1, 0, now() - 600_000)])
        need(until(chain.load, 20), "the feed stays empty")
        until(post_and_refresh, 4, 1)
        c.stop(*c.names("west", "control"))
        write(c, "w1", [post(2, 1, now() - 100_000)])
        began = time.time()
        time.sleep(4)
        c.stop(*c.names("west"))
        until(post_and_refresh, 12, 2)
        write(c, "e1", [post(1000 + i, 1, now()) for i in range(100 if control else 1000)])
        until(post_and_refresh, began + 58 - time.time(), 2)
        need(not chain.reloads and (2, 1) not in chain.shown, "the chain has had the post or a 410 too early")
        c.must("abandon", "--dc", "west", "--show-rest")

        def is_shown():
            status, page, _ = get("/v1/users/2/posts")
            return status == 200 and ids(page) == [(2, 1)]

        need(until(is_shown, 10), "the east does not show the mirrored post")
        before = count[0]
        until(post_and_refresh, 12, 1)
        say("Feedshift-Behind:", get(chain.path)[2].get("Feedshift-Behind"))
        has = (2, 1) in chain.shown
        return has or chain.reloads > 0, "since the abandon the east has the west's post; %d refreshes %s it, with %d 410s" % (
            count[0] - before,
            "showed" if has else "never showed",
            chain.reloads,
        )


main(body)
