"""The west saves five posts in a partition. A log seat moves from w3 to l1, and the west loses power before w3 has cleared its copy away.
Of the log's disks only w3's survives, and w3 is still down at the refill. The west then serves without the posts.

Right: `refill` names w3 and waits for it. Control: w3 is drained to the end over a sound link, and the refill does not need it.
"""

import time

from fs import checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, WEST, Sides, add_logs, await_drained, files_with, folder, need, posts, put_back, said, start_all, write

TEXT = "only-the-west-has-this"
DUE = list(range(1, 7))


def body(bin, control):
    with Sides(bin, EAST + WEST[:2] + ["w3 west 1 log", "w4 west 1 control,row"], *ONE) as c:
        add_logs(c, "west", "l1")
        c.spread()
        start_all(c, ["l1"])
        write(c, "w1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 20), "nothing is mirrored")
        if not control:
            c.cut()
        write(c, "w1", [checkin(5, id, text=TEXT) for id in DUE[1:]])
        need(until(lambda: files_with(folder(c, "w3", "log-0", "raft"), TEXT), 10), "w3 lacks the posts")
        c.must("nodes", "drain", "--role", "log", "w3")
        c.spread()
        if control:
            await_drained(c, "w3")
        else:
            need(until(lambda: "has no seat on this node" in c.log("w3"), 60, 0.05), "the seat does not move")
        c.stop("w3")
        time.sleep(3)  # so that w4 hears of the move
        west = [name for name in c.names("west") if name != "w3"]
        c.stop(*west)
        put_back(c, ["w1", "w2", "l1"])
        need(control or files_with(folder(c, "w3", "log-0", "raft"), TEXT), "w3 has cleared its log away already")
        c.heal()
        start_all(c, west)
        time.sleep(2)
        refill = c.run("refill", "--dc", "west")
        say("refill:", said(refill))
        if not control and refill.returncode != 0 and "w3" in refill.stderr:
            start_all(c, ["w3"])
            c.must("refill", "--dc", "west")
        are_back = until(lambda: posts(c, "e1", 5)[1] == posts(c, "w1", 5)[1] == DUE, 10)
        saw = "without w3, refill exits with %d; of the posts %s the east shows %s and the west %s"
        return bool(are_back), saw % (refill.returncode, DUE, posts(c, "e1", 5)[1], posts(c, "w1", 5)[1])


main(body)
