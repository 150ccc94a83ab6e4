"""The west's control nodes are down, and a user there saves a post every two seconds, and later more often. `abandon` is refused, since events still arrive,
so the operator starts the west's control again. No disk was touched, yet the west stops for good with "its disks have gone back in time":
the refused command has put events into the east's cuts that the west's cuts never held.

Right: the west serves again, with every saved event. Control: the same outage and writes, and nobody runs `abandon`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fs import checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ROW, Sides, brief, need, said, start_all, write
from sides_lib import APART


def body(bin, control):
    with Sides(bin, EAST + APART, *ROW) as c, ThreadPoolExecutor() as pool:

        def read(gateway):
            return c.get(gateway, "/v1/restaurants/7/counters")

        def count(gateway):
            status, counters, _ = read(gateway)
            return counters["checkins"] if status == 200 else 0

        saved = 1
        write(c, "w1", [checkin(5, saved)])
        need(until(lambda: count("e1") == 1, 20), "nothing is mirrored")
        c.stop(*c.names("west", "control"))
        command = pool.submit(time.sleep, 21) if control else pool.submit(c.run, "abandon", "--dc", "west")
        while not command.done():
            saved += 1
            write(c, "w1", [checkin(5, saved)])
            until(lambda: count("e1") > 1, 2, 0.005)
            time.sleep(0.01)
        if not control:
            say("abandon:", said(command.result()))
            need(command.result().returncode == 1, "abandon was not refused")
        start_all(c, c.names("west", "control"))
        right = until(lambda: count("w1") == saved, 20)
        status = c.call("w1", "POST", "/v1/events", [checkin(9, 1)])[0]
        return bool(right), "%d events were saved; the east counts %d; the west gives %s; a write there gets %d" % (
            saved,
            count("e1"),
            brief(read("w1")),
            status,
        )


main(body)
