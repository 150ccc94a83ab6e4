"""Two of the west's control nodes die, and the operator abandons it. The west reaches the east's gateways and log nodes, but not its control nodes.
The west's gateways stop on the east's notices. One of them then restarts. It has no state of its own side, so it ignores every notice,
and acknowledges writes again, which the east never shows.

Right: the gateway stops within seconds, as the runbook says. Control: it is not restarted.
"""

import signal
import time

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, ROW, Sides, brief, need, posts, start_all, write


def body(bin, control):
    with Sides(bin, [line.replace("w", "e", 1).replace("west", "east") for line in APART] + APART + ["g1 west 1 gateway"], *ROW) as c:
        write(c, "g1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 20), "the east lacks the first post")
        c.stop(*c.names("west", "control")[1:])
        c.cut(c.names("east", "control"))
        c.must("abandon", "--dc", "west")
        need(until(lambda: "was abandoned" in brief(c.call("g1", "POST", "/v1/events", [checkin(5, 1)])), 20), "the west's gateway never stops")
        if not control:
            c.stop("g1", how=signal.SIGTERM)
            start_all(c, ["g1"])
        time.sleep(15)
        saved = [1]
        for id in (2, 3, 4):
            answer = c.call("g1", "POST", "/v1/events", [checkin(5, id)])
            say("write to the west:", brief(answer), "; /readyz/writes:", c.get("g1", "/readyz/writes")[0])
            saved += [id] * (answer[0] == 200)
        until(lambda: posts(c, "e1", 5)[1] == saved, 5)
        answer = posts(c, "e1", 5)
        return answer[1] == saved, "the abandoned west has acknowledged %s, and the east gives %s" % (saved, brief(answer))


main(body)
