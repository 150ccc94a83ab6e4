"""With many partitions, an import of small events ends the log nodes with OutOfMemoryError. There is no fault.

Each partition's newest identities take a table of 3 MiB, and a second one while that is saved, whatever the partition's share of the heap is.
Actors are spread evenly, so all partitions get there together. With `control` there are 8 partitions.
"""

import os
import threading

from fs import T0, Cluster, launcher, until, verdict
from move_lib import CONTROL, main, say
from stores_lib import dead

PARTITIONS, EVENTS = 8 if CONTROL else int(os.environ.get("PARTITIONS", 32)), int(os.environ.get("EVENTS", 2_500_000))
LIKE = '{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":1,"id":%d}}'


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4", "--partitions", str(PARTITIONS)) as c:
        say("heap_mb of a log node:", c.node("east-log-1")["heap_mb"])
        starts, saved = iter(range(0, EVENTS, 10000)), []

        def writer(gateway):
            for start in starts:
                body = "\n".join(LIKE % (i, i % 20000, T0 + i, i % 100) for i in range(start, start + 10000)).encode()
                if not until(lambda: dead(c) or c.post(body, gateway)[0] == 200, 60) or dead(c):
                    return
                saved.append(10000)

        threads = [threading.Thread(target=writer, args=(g,)) for g in c.names("east", "gateway")]
        [t.start() for t in threads]
        [t.join() for t in threads]
        until(lambda: len(dead(c)) >= 6, 8)
        ended = dead(c)
        saw = "after %d likes, nodes that ended: %s, %d of them with OutOfMemoryError; /readyz: %s" % (
            sum(saved),
            ended,
            sum("OutOfMemoryError" in c.log(n) for n in ended),
            [c.get("/readyz", dc + "-gateway-1")[0] for dc in ("east", "west")],
        )
        if ended and os.environ.get("RESTART"):
            say(saw)
            [c.start(n) for n in ended]
            until(lambda: dead(c), 20)
            say("after local start, ended:", dead(c), {n: c.log(n).count("OutOfMemoryError") for n in c.names("east", "log")}, c.get("/readyz")[0])
    verdict(not ended and sum(saved) == EVENTS, saw)


main(run)
