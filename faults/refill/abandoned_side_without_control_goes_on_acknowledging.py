"""The west's control nodes die, so it serves no reads, and the operator abandons it. Its gateways and log nodes run on, with the link up.
They never hear of the abandonment, and go on acknowledging writes, which the east never shows, with no `Feedshift-Behind`.

Right: `abandon` refuses, or the west refuses writes, or the east shows them. Control: the west's control nodes return after `abandon`.
"""

import time

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, EAST, ROW, Sides, brief, need, posts, said, start_all, write


def body(bin, control):
    with Sides(bin, EAST + APART, *ROW) as c:
        write(c, "w1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 20), "the east lacks the first post")
        c.stop(*c.names("west", "control"))
        result = c.run("abandon", "--dc", "west")
        say("abandon:", said(result))
        if result.returncode:
            return True, "abandon refuses"
        if control:
            start_all(c, c.names("west", "control"))
        time.sleep(15)
        saved = [1]
        for id in (2, 3, 4):
            answer = c.call("w1", "POST", "/v1/events", [checkin(5, id)])
            say("write to the west:", brief(answer), "; /readyz/writes:", c.get("w1", "/readyz/writes")[0])
            saved += [id] * (answer[0] == 200)
        until(lambda: posts(c, "e1", 5)[1] == saved, 5)
        return posts(c, "e1", 5)[1] == saved, "15 s after abandon, with the link up, the west has acknowledged %s, and the east gives %s" % (
            saved,
            brief(posts(c, "e1", 5)),
        )


main(body)
