"""One log node's disk reads slowly, and one caller repeats an old batch now and then. Other users' fresh writes then hang or fail.

Only east-log-1 is slow, and only its reads. A leader with slow syncs hands over, but this one keeps the lead. With `control` the disk is sound.
A low `recent_identities` and `cache_mb` stand for a long history. It needs `cc`.
"""

import os
import random
import threading
import time

from fs import T0, Cluster, launcher, verdict
from log_lib import Disks, change_settings
from move_lib import CONTROL, Traffic, main, say, tally
from stores_lib import load

EVENTS, DELAY_MS, BATCH = 800_000, int(os.environ.get("DELAY_MS", 100)), int(os.environ.get("BATCH", 100))
LIKE = '{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":1,"id":1}}'


def like(i):
    return LIKE % (i * 2654435761 % 2**53, 1000 + i % 5000, T0 + i)


def run():
    cluster = Cluster(launcher(), "--shards", "2", "--partitions", "1")
    disks = Disks(cluster)
    with cluster as c:
        c.run("local", "down")
        change_settings(c, recent_identities=100000, nodes=[dict(n, cache_mb=8) if "log" in n["roles"] else n for n in c.file["nodes"]])
        c.up()
        load(c, EVENTS, like)
        time.sleep(3)
        users, repeats = Traffic(c), []

        def repeat():
            while users.on:
                began = time.time()
                status = c.post("\n".join(like(random.randrange(EVENTS)) for _ in range(BATCH)).encode(), "east-gateway-2")[0]
                repeats.append((began, time.time() - began, status))
                time.sleep(1)

        threading.Thread(target=repeat, daemon=True).start()
        time.sleep(2)
        if not CONTROL:
            disks.set("r", "/east-log-1/", errno=0, delay_ms=DELAY_MS)
        began = time.time() + 3
        time.sleep(22)
        disks.set()
        users.stop()
        say("".join(line for n in c.names("east", "log") for line in c.log(n).splitlines(True)[-2:]))
    late = [x for x in users.writes + users.reads if x[0] >= began and (x[2] != 200 or x[1] > 3)]
    verdict(
        not late,
        "from 3 s after the disk turned slow, fresh writes: %s; reads: %s; repeats: %s %s"
        % (tally(users.writes, began), tally(users.reads, began), tally(repeats, began), late[:1]),
    )


main(run)
