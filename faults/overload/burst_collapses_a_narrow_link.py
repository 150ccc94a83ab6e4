"""Steady writes take half of a link of 10 Mbit/s. One caller saves 3,000 posts of 1 KB, and the west falls ever further behind.

There is no fault, so none of the west's reads may fail or be behind. With `control` the link has no limit.
"""

import time

from fs import Cluster, launcher, verdict
from move_lib import CONTROL, main
from narrow_link_lib import NarrowLink


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "4", "--link-mbit", "0" if CONTROL else "10") as c:
        link = NarrowLink(c, 5)
        time.sleep(10)
        began = time.time()
        link.save(3000)
        time.sleep(20)
        right, saw = link.judge(began)
    verdict(right, "from the burst on, " + saw)


main(run)
