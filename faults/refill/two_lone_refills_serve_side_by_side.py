"""Each side loses two of control's disks while the other is out of reach, and goes on with `refill --alone`. Then the link returns.
Each has drawn a random lineage for the other, so neither knows the other as its kin. Both serve for good, with different answers.

Right: one of them stops when they meet. Control: the west loses two log disks in place of control's.
"""

import contextlib

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, ROW, Sides, brief, need, posts, put_back, said, start_all, write
from wired_lib import ip


@contextlib.contextmanager
def out_of_reach(c, dc):
    """The operator is on the other side of the cut."""
    for name in c.names(dc):
        ip("route add blackhole " + c.node(name)["host"])
    yield
    for name in c.names(dc):
        ip("route del blackhole " + c.node(name)["host"])


def refill_alone(c, dc, other, lost):
    c.stop(*lost)
    put_back(c, lost)
    start_all(c, lost)
    with out_of_reach(c, other):
        say(said(c.must("refill", "--dc", dc, "--alone")))


def body(bin, control):
    with Sides(bin, [line.replace("w", "e", 1).replace("west", "east") for line in APART] + APART, *ROW) as c:
        write(c, "e1", [checkin(5, 1)])
        need(until(lambda: posts(c, "w1", 5)[1] == [1], 20), "the west lacks the post")
        c.cut()
        refill_alone(c, "east", "west", ["e4", "e5"])
        refill_alone(c, "west", "east", ["w2", "w3"] if control else ["w4", "w5"])
        c.heal()
        until(lambda: any("has stopped" in brief(posts(c, gateway, 5)) for gateway in ("e1", "w1")), 25)
        writes = [c.call(gateway, "POST", "/v1/events", [checkin(5, id)])[0] for gateway, id in (("e1", 2), ("w1", 3))]
        until(lambda: writes != [200, 200] or posts(c, "e1", 5)[1] == posts(c, "w1", 5)[1], 5)
        east, west = posts(c, "e1", 5), posts(c, "w1", 5)
        right = writes.count(200) == 1 or east[1] == west[1] == [1, 2, 3]
        return right, "with the link up, writes get %s, the east gives %s, and the west %s" % (writes, brief(east), brief(west))


main(body)
