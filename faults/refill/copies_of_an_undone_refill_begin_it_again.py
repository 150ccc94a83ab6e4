"""A refill of the west is ordered while the link is cut, and the operator undoes it by putting the earlier disks back. The west serves again, and acknowledges a write.
Copies of its disks from just after the order are put back later. They begin the refill with no command, and the west serves without that write.

Right: the west shows every write that it acknowledged, or answers nothing. Control: the copies are not put back.
"""

import subprocess

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, EAST, ROW, Sides, brief, need, posts, put_back, snapshot, start_all, write


def body(bin, control):
    with Sides(bin, EAST + APART, *ROW) as c:
        west = c.names("west")

        def start_on(label):
            c.stop(*west)
            put_back(c, west, label)
            start_all(c, west)

        def cut():
            c.cut(west, c.names("east"))

        write(c, "w1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 30), "nothing is mirrored")
        cut()
        c.stop(*west)
        snapshot(c, west, "earlier")
        start_all(c, west)
        refill = subprocess.Popen([bin, "refill", "--dc", "west", "--config", c.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            need(until(lambda: any("is being refilled" in c.log(name) for name in c.names("west", "control")), 90), "no refill began")
        finally:
            refill.kill()
            refill.wait()
        snapshot(c, west, "ordered")

        start_on("earlier")
        c.heal()
        need(
            until(lambda: posts(c, "w1", 5)[0] == 200 or "before a refill" in brief(c.get("w1", "/v1/restaurants/7/counters")), 60),
            "the west neither serves nor stops",
        )
        cut()
        is_saved = until(lambda: c.call("w1", "POST", "/v1/events", [checkin(5, 2)])[0] == 200, 5)
        say("on its earlier disks, the west", "acknowledges" if is_saved else "refuses", "a write")

        if not control:
            start_on("ordered")
        c.heal()
        until(lambda: posts(c, "w1", 5)[0] == 200, 60)
        answer = posts(c, "w1", 5)
        acknowledged = [1, 2] if is_saved else [1]
        return answer[0] == 503 or answer[1] == acknowledged, "the west acknowledged %s, and answers %d: %s" % (acknowledged, answer[0], str(answer[1])[:200])


main(body)
