"""The west has lost all its disks. Its refill stands still, since the link is cut, and then the east goes down too. `refill` now advises --alone.
That resumes the waiting refill, so it never checks that the west has any log. It exits with 0, and the west serves an empty history.

Right: with no disk of a partition left, it needs --accept-loss. Control: no refill was ordered before.
"""

from fs import checkin, until
from operator_lib import main, say
from sides_lib import EAST, ROW, WEST, Sides, brief, need, posts, put_back, said, start_all, write


def body(bin, control):
    with Sides(bin, EAST + WEST, *ROW) as c:
        east, west = c.names("east"), c.names("west")
        write(c, "e1", [checkin(5, 1)])
        need(until(lambda: posts(c, "w1", 5)[1] == [1], 20), "the west lacks the post")
        c.stop(*west)
        put_back(c, west)
        c.cut()
        start_all(c, west)
        if not control:
            result = c.run("refill", "--dc", "west", timeout=30)
            need("Restarting" in result.stdout and until(lambda: "being refilled" in brief(posts(c, "w1", 5)), 60), "the refill gave " + said(result))
        c.stop(*east)
        result = c.run("refill", "--dc", "west", "--alone", timeout=150)
        answer = posts(c, "w1", 5)
        if result.returncode == 0:
            c.heal()
            start_all(c, east)
            until(lambda: "has stopped" in brief(posts(c, "e1", 5)), 20)
            say("the east returns with all events, and gives", brief(posts(c, "e1", 5)))
        return answer[0] != 200, "the west gives %s after --alone ended with %s" % (brief(answer), said(result))


main(body)
