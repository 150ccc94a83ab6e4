"""After a crash of a data center's row nodes, as in a power cut, its reads fail for minutes if each node holds many shards, however little data there
is.

Promise: reads return within 30 s of the processes' start (docs/performance.md), and a restart reads the log "about once" (docs/internals/stores.md).
Trigger: 256 shards, which `deploy` plans and `--shards` allows, 50 s of ordinary writes, and then a kill and a start of the east's row nodes. No
writes go on meanwhile.
Control: the same with the default of 16 shards.
"""

import threading
import time

from cache_lib import CONTROL, load, say
from fs import Cluster, launcher, until, verdict

PROMISED, PATIENCE = 30, 70


def reads_work(c):
    return all(c.get("/v1/restaurants/%d/feed" % (1000 + i))[0] == 200 for i in range(20))


with Cluster(launcher(), "--store", "row", "--shards", "16" if CONTROL else "256", "--partitions", "2", "--memory-gb", "12") as c:
    saved = load(c, 50, 15000)
    assert saved >= 150000, "only %d events were saved" % saved
    assert until(lambda: reads_work(c), 30), "reads did not work before the crash"
    say(saved, "events saved")
    rows = c.names("east", "row")
    c.kill(*rows)
    assert not reads_work(c), "the row nodes did not stop"
    start = time.time()
    up = threading.Thread(target=lambda: c.run("local", "up", "--timeout", str(PATIENCE + 3)))
    up.start()
    back = until(lambda: reads_work(c), PATIENCE, 0.5)
    took = time.time() - start
    logs = [c.log(name) for name in rows]
    assert all(log.count("NodeCommand: Starting") == 2 for log in logs), "the row nodes were not started again"
    work = "steps %s, builds of a shard %s" % ([log.count("Advancer: replaying") for log in logs], [log.count("ApplyBatch: shard") for log in logs])
    up.join()
verdict(
    back and took <= PROMISED,
    "with %d events, reads %s %.0f s after the row nodes were started (%s)" % (saved, "were back" if back else "still failed", took, work),
)
