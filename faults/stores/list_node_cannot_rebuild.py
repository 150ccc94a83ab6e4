"""A list node that is 78% full never serves again after a restart, if it holds one shard.

The data fits, writes are taken, and no alert is due. But a replay builds the shard as one run, and then demands 40 free
bytes for each key, where its index takes about 13. So it gives up with "memory is short" and starts again, for ever.
Every read of its data center gets 503, and so does every write in both.

With `control` the same node holds the same data as 16 shards, so that each run has a sixteenth of the keys.
"""

import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from stores_lib import is_control, load, run, say, set_node

HEAP_MB = 150  # 87 MiB of room
LIKES = 690000


def main():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "16" if is_control() else "1") as c:
        set_node(c, "east-list-1", heap_mb=HEAP_MB)
        c.kill("east-list-1")
        c.start("east-list-1")
        load(c, LIKES, lambda i: '{"id":1,"actor":%d,"time":%d,"type":"like","post":{"author":%d,"id":%d}}' % (i, T0, i % 1000, i))

        def is_served():
            status, body, _ = c.get("/v1/users/%d/counters" % (LIKES - 1))
            return status == 200 and body["likes"] == 1

        if not until(is_served, 60):
            raise RuntimeError("the likes are not served before the restart")
        time.sleep(5)
        before = [line for line in c.run("migrate", "status", "--dc", "east").stdout.splitlines() if "%" in line]
        say("served before the restart:", before)
        c.kill("east-list-1")
        c.start("east-list-1")
        served = until(is_served, 90)
        waits = [line for line in c.log("east-list-1").splitlines() if "memory is short" in line]
        print("\n".join(waits[-1:]))
        writes = [c.post([checkin(LIKES, i)], dc + "-gateway-1")[0] for i, dc in enumerate(("east", "west"))]
        verdict(
            served,
            "after the restart a read gets %d, and writes in east and west %s; the node gave up %d replays"
            % (c.get("/v1/users/7/counters")[0], writes, len(waits)),
        )


run(main)
