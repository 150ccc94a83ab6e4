"""A row node whose data has outgrown its cache spends a whole core on sharing that cache out, also minutes after the last call, under a lock that its
flushes and steps need.

Promise: "a short cache gives way by degrees" (docs/internals/stores.md), and the only stated cost of little memory is disk reads
(docs/known-issues.md).
Trigger: 256 shards, and hot tables several times the size of `cache_mb`. The cost depends on the number of files, and not on their size.
The west's row nodes have the same data and a cache that holds it. Control: so have the east's.
"""

import time

from cache_lib import CONTROL, cpu_seconds, load, metrics, say, set_nodes
from fs import Cluster, launcher, until, verdict

SHORT, AMPLE = 8, 600


def cores(c, seconds, *sides):
    """What one row node of each side uses, on average."""
    before = [sum(cpu_seconds(c, name) for name in side) for side in sides]
    time.sleep(seconds)
    used = [(sum(cpu_seconds(c, name) for name in side) - old) / seconds / len(side) for side, old in zip(sides, before)]
    say("cores, east and west: %.2f %.2f" % tuple(used))
    return used


with Cluster(launcher(), "--store", "row", "--shards", "256", "--partitions", "2", "--memory-gb", "12") as c:
    east, west = c.names("east", "row"), c.names("west", "row")
    set_nodes(c, {name: {"heap_mb": 1000, "cache_mb": SHORT if name in east and not CONTROL else AMPLE} for name in east + west})
    say(load(c, 70, 20000), "events saved")
    last_call = time.time()
    assert until(lambda: cores(c, 10, east, west)[1] < 0.25, 120, 0), "the west's row nodes did not come to rest"
    wanted = metrics(c, west[0])["feedshift_cache_wanted_bytes"] / 2**20
    assert 2 * SHORT < wanted < AMPLE, "the hot tables take %d MiB" % wanted
    short, ample = cores(c, 30, east, west)
    idle = time.time() - last_call
verdict(
    short < ample + 0.3,
    "%.0f s after the last write, a row node used %.2f cores in the east and %.2f in the west, whose cache holds its %d MiB" % (idle, short, ample, wanted),
)
