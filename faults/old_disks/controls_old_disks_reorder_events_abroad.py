"""In a partition, the east's control nodes restart on earlier disks. No event is lost, but the west then shows the east's events out of order.

The east showed all of one user's check-ins before another user sent any. Right: the west never shows the second's without all of the first's (P9, P46).
Control: the same restart on the newest disks.
"""

import shutil
import time

from fs import checkin, until
from operator_lib import SetUp, main, say
from quorum_lib import Rig

EACH, USERS = 10000, (1, 2, 3, 4)
LINES = ["c%d east 1 control" % i for i in (1, 2, 3)] + ["e1 east 1 log,row,gateway", "e2 east 1 log,row", "e3 east 1 log,row"]
LINES += ["w1 west 1 log,control,row,gateway", "w2 west 1 log,control,row", "w3 west 1 log,control,row"]


def body(bin, is_control):
    with Rig(bin, LINES, "--store", "row", "--partitions", "2", "--shards", "2") as c:

        def counts(gateway):
            status, got, _ = c.get(gateway, "/v1/counters?users=" + ",".join(map(str, USERS)))
            return tuple(got["users"][str(u)]["checkins"] for u in USERS) if status == 200 else None

        controls = c.names("east", "control")
        c.save([checkin(9, 1)], "e1")
        time.sleep(2)
        c.cut(c.names("east"), c.names("west"))
        time.sleep(2)
        for n in controls:
            shutil.copytree(c.folder(n), c.folder(n) + ".old")
        for i, user in enumerate(USERS):
            for first in range(0, EACH, 100):
                c.save([checkin(user, first + n) for n in range(100)], "e1")
            if not until(lambda: (counts("e1") or [0] * 4)[i] == EACH, 20):
                raise SetUp("the east does not show its events")
        c.stop(*controls)
        for n in controls:
            if not is_control:
                shutil.rmtree(c.folder(n))
                shutil.move(c.folder(n) + ".old", c.folder(n))
            c.start(n)
        c.heal()
        seen, end = [], time.time() + 60
        while time.time() < end and (EACH,) * 4 not in seen:
            now = counts("w1")
            seen += [now] * (now is not None and now not in seen)
        say("the west showed", seen[:30], "; the east:", until(lambda: counts("e1"), 20))
        wrong = [s for s in seen if any(s[i] and s[i - 1] < EACH for i in (1, 2, 3))]
        if not wrong and (EACH,) * 4 not in seen:
            raise SetUp("the west did not catch up: %s" % (c.get("e1", "/readyz")[:2],))
        return not wrong, "%d of the west's %d states were out of order, such as %s" % (len(wrong), len(seen), wrong[:2])


main(body)
