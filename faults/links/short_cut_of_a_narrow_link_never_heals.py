"""Steady writes take half of a link of 10 Mbit/s. After a cut of three seconds the west falls ever further behind.

A pull had a fixed timeout, so the mirror threw late answers away and asked for the same events again.
Right: the west's answers are fresh ten seconds after the heal. With `control` the link has no limit, and with `long` the texts have 32 KB.
"""

import sys
import time

from fs import Cluster, launcher, verdict
from move_lib import CONTROL, main
from narrow_link_lib import NarrowLink


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "4", "--link-mbit", "0" if CONTROL else "10") as c:
        link = NarrowLink(c, 4.5, 32_000 if "long" in sys.argv[2:] else 1000)
        time.sleep(8)
        c.run("local", "partition")
        time.sleep(2.5)
        c.run("local", "heal")
        healed = time.time()
        time.sleep(25)
        right, saw = link.judge(healed + 10)
    verdict(right, "from 10 s after the heal on, " + saw)


main(run)
