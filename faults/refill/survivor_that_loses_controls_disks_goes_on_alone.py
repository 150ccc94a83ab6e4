"""The west dies with an unmirrored post, and is abandoned. Then the east loses control's three disks.

Right: `refill --alone` serves all that the east's logs hold, and a later refill of the west brings its post back. Control: the east keeps its disks.
"""

import time

from fs import checkin, until
from operator_lib import main
from sides_lib import ROW, WEST, Sides, need, put_back, start_all, write

EAST = ["e1 east 1 log,row,gateway", "e2 east 1 log,row", "e3 east 1 log,row"] + ["e%d east 1 control" % i for i in (4, 5, 6)]
BATCHES = 40


def body(bin, control):
    with Sides(bin, EAST + WEST, *ROW) as c:
        west, controls = c.names("west"), c.names("east", "control")

        def count(gateway):
            status, answer, _ = c.get(gateway, "/v1/restaurants/7/counters")
            return answer["checkins"] if status == 200 else None

        for batch in range(BATCHES):
            write(c, ("e1", "w1")[batch % 2], [checkin(actor, batch) for actor in range(5000)])
        saved = BATCHES * 5000
        need(until(lambda: count("e1") == saved, 60), "the east lacks events")
        c.cut()
        time.sleep(3)  # so that no open pull takes the write across at the heal
        write(c, "w1", [checkin(5, BATCHES)])
        c.stop(*west)
        c.heal()
        c.must("abandon", "--dc", "west")
        if not control:
            c.stop(*controls)
            put_back(c, controls)
            start_all(c, controls)
            c.must("refill", "--dc", "east", "--alone", timeout=200)
        alone = until(lambda: count("e1"), 10)
        start_all(c, west)
        c.must("refill", "--dc", "west", timeout=200)
        is_whole = until(lambda: count("e1") == count("w1") == saved + 1, 20)
        return alone == saved and is_whole, "of %d events, the east had %s alone. With the west's last, the sides have %s and %s" % (
            saved,
            alone,
            count("e1"),
            count("w1"),
        )


main(body)
