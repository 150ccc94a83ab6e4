"""A catch-up refuses writes for lack of list room, although all the events fit.

In a partition each side keeps as much room for the other's events as it has used itself. Here both use 46% of what was free.
Right: the events that arrive take the room that was kept for them, so no write is refused. With `control` the link stays up.
"""

import collections
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from load_lib import call, checkin, fullness, main, must, save, up

DCS = ("east", "west")


def test():
    up()
    save("east", [checkin(1, 1)])
    time.sleep(4)
    start = fullness("west")
    if "control" not in sys.argv[2:]:
        must("local", "partition")
    time.sleep(3)
    ids = itertools.count(2)

    def fill(dc):
        while fullness(dc) < start + 0.92 * (1 - start):
            save(dc, [checkin(1000 + i, next(ids), 9000 + i, text="x" * 1980) for i in range(500)])

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, DCS))
    time.sleep(1)
    must("local", "heal")
    end = time.time() + 12
    got: collections.Counter[int] = collections.Counter()
    while time.time() < end:
        got.update(call(dc, "/v1/events", [checkin(2, next(ids))])[0] for dc in DCS)
        time.sleep(0.05)
    return list(got) != [200], "after the heal small writes got %s, and the list store ends %.0f%% full" % (dict(got), 100 * fullness("west"))


main(test)
