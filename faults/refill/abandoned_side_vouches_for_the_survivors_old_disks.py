"""The west dies and is abandoned, and the east saves a post and a delete. The west's nodes return, hear that they were abandoned, and stop.
Then the east's disks go back to a copy from before the abandonment. The stopped west confirms those disks and serves again itself.
With no `vouch`, both sides show the deleted post and lack the saved one, and neither says that it is behind.

Right: the east gives 503 until an operator decides. Control: the west is not abandoned.
"""

import time

from fs import checkin, until
from loss_lib import delete
from operator_lib import main, say
from sides_lib import EAST, ROW, WEST, Sides, brief, need, posts, put_back, snapshot, start_all, write


def body(bin, control):
    with Sides(bin, EAST + WEST, *ROW) as c:
        east, west = c.names("east"), c.names("west")
        write(c, "e1", [checkin(5, 1)])
        need(until(lambda: posts(c, "w1", 5)[1] == [1], 20), "the west lacks the first post")
        snapshot(c, east, "old")
        c.stop(*west)
        if not control:
            c.must("abandon", "--dc", "west")
        write(c, "e1", [checkin(5, 2), delete(5, 3, 1)])
        start_all(c, west)
        need(until(lambda: posts(c, "w1", 5)[1] == [2] if control else "abandoned" in brief(posts(c, "w1", 5)), 60), "the west has not heard the east")
        say("before: east", brief(posts(c, "e1", 5)), "; west", brief(posts(c, "w1", 5)))
        c.stop(*east)
        put_back(c, east, "old")
        start_all(c, east)
        is_old = until(lambda: posts(c, "e1", 5)[1] == [1], 25)
        time.sleep(4)
        return not is_old, "the saved posts are [2]. On old disks and with no vouch, the east gives %s, and the west %s" % (
            brief(posts(c, "e1", 5)),
            brief(posts(c, "w1", 5)),
        )


main(body)
