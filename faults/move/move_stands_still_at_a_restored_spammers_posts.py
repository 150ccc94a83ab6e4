"""Promise (docs/architecture.md): "No single event can be heavy", and `start` "backfills, verifies and cuts over each named shard". Its time goes by the
size of the log, and this log of 600,000 small events is replayed in seconds.

Trigger: one account's 200,000 posts were taken down with hide, and later put back with unhide. The move is then started, with no fault and next to no
load. Its backfill stands still for minutes with all log nodes busy, and the status says to "check the disk, and the links to the log".
Control: the posts were deleted, by as many events.
"""

import collections
import time

from fs import Cluster, until
from lopsided_lib import dead_nodes, import_spammer
from operator_lib import SetUp, main

POSTS, PATIENCE = 200_000, 150


def body(bin, is_control):
    with Cluster(bin, "--partitions", "2", "--list-copies", "1", "--memory-gb", "4.5") as c:
        import_spammer(c, POSTS, ("delete", "delete") if is_control else ("hide", "unhide"))
        started = c.run("migrate", "start")
        if started.returncode:
            raise SetUp("migrate start gave %d: %s" % (started.returncode, started.stderr[-300:]))
        began, details = time.time(), set()

        def states():
            shards = [shard for dc in ("east", "west") for shard in c.get("/v1/admin/migration", dc + "-gateway-1")[1]["shards"]]
            details.update(shard["detail"] for shard in shards)
            return collections.Counter(shard["state"] for shard in shards)

        moved = until(lambda: set(states()) == {"moved"}, PATIENCE, 1)
        return bool(moved), "%d s after the start of a move of %d events, the shards of both sides are %r. The status %s the disk. Dead nodes: %r" % (
            time.time() - began,
            3 * POSTS,
            dict(states()),
            "blamed" if any("check the disk" in detail for detail in details) else "never blamed",
            dead_nodes(c),
        )


main(body)
