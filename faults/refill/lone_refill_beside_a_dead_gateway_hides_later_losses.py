"""A lone data center loses control's disks while one gateway is down, and refills itself. Its new control then begins no era.
Later its disks are put back to a backup. A session whose write was lost with them gets 200 without that write.

Right: the session gets 409. Control: both gateways run during the refill, and one dies afterwards.
"""

import time

from fs import checkin, until
from operator_lib import Deployed, main
from sides_lib import ROW, brief, need, posts, put_back, snapshot, start_all, write

HOSTS = ["e1 east 1 log,row,gateway", "e2 east 1 log,row", "e3 east 1 log,row", "g2 east 1 gateway"] + ["e%d east 1 control" % i for i in (4, 5, 6)]


def body(bin, control):
    with Deployed(bin, HOSTS, *ROW) as c:
        write(c, "e1", [checkin(5, 1)])
        if not control:
            c.stop("g2")
        lost = c.names(role="control")
        c.stop(*lost)
        put_back(c, lost)
        start_all(c, lost)
        c.must("refill", "--dc", "east", timeout=200)
        time.sleep(5)
        c.stop("g2")

        running = [name for name in c.names() if name != "g2"]
        snapshot(c, running, "backup")
        session = write(c, "e1", [checkin(5, 2)])
        need(posts(c, "e1", 5, session)[1] == [1, 2], "the session does not read its write")
        c.stop(*running)
        put_back(c, running, "backup")
        start_all(c, running)
        write(c, "e1", [checkin(actor, 1) for actor in range(100, 140)])
        need(until(lambda: posts(c, "e1", 5)[:2] == (200, [1]), 60), "the backup does not serve")
        time.sleep(3)
        answer = posts(c, "e1", 5, session)
        return answer[0] == 409, "the session that wrote post 2 gets %s" % brief(answer)


main(body)
