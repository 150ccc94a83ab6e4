"""The west has stopped, since its disks were put back. The east goes on, and later its disks are put back too. It rightly waits for `vouch`,
since the west has seen nothing since its stop. Then the west's nodes are merely restarted, and the west confirms the east's old disks:
the east shows a deleted post, and lacks a saved one.

Right: the east goes on waiting. Control: the west's nodes keep running.
"""

from fs import checkin, until
from loss_lib import delete
from operator_lib import Deployed, main
from sides_lib import EAST, ROW, WEST, brief, need, posts, put_back, snapshot, start_all, write


def body(bin, control):
    with Deployed(bin, EAST + WEST, *ROW) as c:
        east, west = c.names("east"), c.names("west")
        write(c, "e1", [checkin(5, 1)])
        snapshot(c, west, "old")
        write(c, "w1", [checkin(6, 1)])
        need(until(lambda: posts(c, "e1", 6)[1] == [1], 20), "the east lacks the west's post")
        c.stop(*west)
        put_back(c, west, "old")
        start_all(c, west)
        need(until(lambda: "has stopped" in brief(posts(c, "w1", 5)), 60), "the west does not stop")

        snapshot(c, east, "old")
        write(c, "e1", [checkin(5, 2), delete(5, 20, 1)])
        need(posts(c, "e1", 5)[1] == [2], "the east lacks its writes")
        c.stop(*east)
        put_back(c, east, "old")
        start_all(c, east)
        need(until(lambda: "vouch" in brief(posts(c, "e1", 5)), 60), "the east does not wait")

        if not control:
            c.stop(*west)
            start_all(c, west)
        until(lambda: posts(c, "e1", 5)[0] == 200, 20)
        answer = posts(c, "e1", 5)
        return answer[0] == 503, "the saved posts are [2]; the east gives %s, and the west %s" % (brief(answer), brief(posts(c, "w1", 5))[:70])


main(body)
