"""The west is cut off, and all its machines are replaced and refilled. The old ones then reach the east's gateways and log nodes again,
which know of the replacement, but not its control nodes. Their own control answers, so they ask nobody else, and go on acknowledging writes.

Right: they stop once they reach any node that has heard of it, as the runbook says. Control: one old control node is down, so they do ask.
"""

import time

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, ROW, WEST, Sides, brief, need, posts, start_all, write
from wired_lib import ip


def body(bin, control):
    with Sides(bin, [line.replace("w", "e", 1).replace("west", "east") for line in APART] + WEST, *ROW) as c:
        west, old_url = c.names("west"), c.node("w1")["url"]
        write(c, "w1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 20), "the east lacks the first post")
        c.cut()
        for name in west:
            host = c.node(name)["host"]
            ip("route add blackhole " + host)  # the operator is on the east's side of the cut
            c.replace(name, "--accept-loss")
            ip("route del blackhole " + host)
            c.spaces["old-" + name] = c.spaces.pop(name)
            ip("link set to-%s down" % name)
            ip("link set to-%s name to-old-%s up" % (name, name))
        c.spread()
        start_all(c, west)
        c.must("refill", "--dc", "west")
        if control:
            c.stop("old-w3")
        for name in c.names("east", "log"):
            c.nft(name, "flush ruleset\n")
        time.sleep(25)
        saved = [1] + [id for id in (2, 3, 4) if c.call(old_url, "POST", "/v1/events", [checkin(5, id)])[0] == 200]
        with open(c.top + "/machines/w1/log") as log:
            say("the old gateway's /readyz gives", c.get(old_url, "/readyz")[0], [line.strip() for line in log if "another address" in line][-1:])
        until(lambda: posts(c, "e1", 5)[1] == saved, 5)
        east, new = posts(c, "e1", 5), posts(c, "w1", 5)
        return east[1] == saved, "the old west has acknowledged %s, the east gives %s, and the new west %s" % (saved, brief(east), brief(new))


main(body)
