"""A side is cut off for 160 s, from the other side and from its callers. They return with the link, at their old rate, and are held for a second or so.

After a minute apart a gateway learns its usual rate anew, which is then 0, and forCatchUp limits it to that. 0.6.0 kept the old rate.
control: the partition lasts 70 s, so the old rate is still known.
"""

import os
import time

from clients_lib import warm
from fs import Cluster, launcher, verdict
from move_lib import CONTROL, main
from steady_lib import Steady

RATE = int(os.environ.get("RATE", 7000))


def run():
    with Cluster(launcher(), "--memory-gb", "6", "--shards", "2") as c:
        warm(c)
        app = Steady(c, c.names("east", "gateway"), RATE, 90)
        for _ in range(4):
            app.watch("before")
        c.run("local", "partition")
        app.on = False
        time.sleep(70 if CONTROL else 160)
        app = Steady(c, c.names("east", "gateway"), RATE, 90)
        c.run("local", "heal")
        for _ in range(3):
            app.watch("after the heal")
        app.on = False
        failed, worst = sum(x[1] != 200 for x in app.calls), max(x[0] for x in app.calls)
    verdict(not failed and worst < 0.5, "%d of %d batches failed; the slowest took %.1f s" % (failed, len(app.calls), worst))


main(run)
