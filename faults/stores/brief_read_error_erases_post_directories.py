"""Log disks that fail reads for 2 s, as shared storage does, erase every replica's sound post directory, and reads stop until one is rebuilt from the whole log.

Only the east's log nodes get EIO, and only on reads, while users follow each other.
Right: nothing is erased, and no call fails that begins 3 s after the disks are sound. With `control` the disks are sound. It needs `cc`.
"""

import itertools
import os
import threading
import time

from fs import T0, Cluster, launcher, verdict
from log_lib import Disks
from move_lib import CONTROL, Traffic, failures, main, say, tally
from stores_lib import load

POSTS, AUTHORS = int(os.environ.get("POSTS", 3_000_000)), 100_000


def run():
    cluster = Cluster(launcher(), "--memory-gb", "10", "--shards", "2", "--partitions", "1")
    disks = Disks(cluster)
    with cluster as c:
        load(c, POSTS, lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d}' % (i, 1000 + i % AUTHORS, T0 + i, i % 999))
        say("loaded")
        users = Traffic(c)

        def follow():
            for i in itertools.takewhile(lambda _: users.on, itertools.count()):
                c.post([{"id": 10**8 + i, "actor": 500, "time": T0, "type": "follow", "user": 1000 + i * 7919 % AUTHORS}])
                time.sleep(0.1)

        threading.Thread(target=follow, daemon=True).start()
        time.sleep(5)
        if not CONTROL:
            disks.set("r", "/east-log-")
        time.sleep(2)
        disks.set()
        sound = time.time()
        while time.time() < max([sound + 6] + [x[0] + x[1] for x in failures(users.reads + users.writes, sound)]) + 4:
            time.sleep(0.5)
        users.stop()
        erased = {n: c.log(n).count("Rebuilding the post directory") for n in c.names("east", "log")}
    late = failures(users.reads + users.writes, sound + 3)
    verdict(
        not late and not any(erased.values()),
        "directories erased: %s; from 3 s after the fault, reads: %s; writes: %s%s"
        % (
            erased,
            tally(users.reads, sound + 3),
            tally(users.writes, sound + 3),
            "; the last failed %.0f s after it: %s" % (max(late)[0] - sound, max(late)[3]) if late else "",
        ),
    )


main(run)
