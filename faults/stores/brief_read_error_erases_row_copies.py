"""A disk that fails reads for a while, as shared storage does, makes every row node erase its sound copies, and reads get 503 until they are replayed.

The east's row nodes get EIO from their row folders for 30 s, under light traffic. Right: nothing is erased, and no call fails.
With `control` the disks are sound. It needs `cc`, for diskfault.c.
"""

import time

from fs import Cluster, checkin, launcher, verdict
from log_lib import Disks
from move_lib import CONTROL, Traffic, command, failures, main, reach, tally


def run():
    cluster = Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4")
    disks = Disks(cluster)
    with cluster as c:
        c.save([checkin(1 + i % 200, i) for i in range(30000)])
        for action, state in ("start", "moved"), ("finish", "finished"):
            command(c, action)
            reach(c, state)
        users = Traffic(c)
        time.sleep(3)
        began = time.time()
        if not CONTROL:
            disks.set("r", "/rows/")
        time.sleep(30)
        disks.set()
        time.sleep(15)
        users.stop()
        erased = sum(c.log(node).count("will be replayed") for node in c.names("east", "row"))
    verdict(
        not erased and not failures(users.reads + users.writes, began),
        "%d copies were erased; reads: %s; writes: %s" % (erased, tally(users.reads, began), tally(users.writes, began)),
    )


main(run)
