"""Promise (docs/known-issues.md, docs/guarantees.md): a list node that restarts replays the log, and its shards are down only until then. "Killing,
pausing, cutting off or restarting nodes may cost time", and no single event is heavy.

Trigger: a cluster with 64 shards imports an app's table of 150,000 blocks, and later its list node restarts. The replay never gets past those blocks,
so no page of that data center is answered again. The node logs nothing.
Control: the same pairs are mutes, which have no marks.
"""

import time

from fs import Cluster, until
from moderation_lib import dead_nodes, failed_pages, import_pairs
from operator_lib import SetUp, main

PATIENCE = 60


def body(bin, is_control):
    kind = "mute" if is_control else "block"
    # With this much memory, the list store is far from full.
    with Cluster(bin, "--shards", "64", "--partitions", "1", "--list-copies", "1", "--memory-gb", "9") as c:
        import_pairs(c, kind, 150_000)
        c.kill("east-list-1")
        began = time.time()
        if c.start("east-list-1").returncode:
            raise SetUp("the list node did not start")
        if until(lambda: not failed_pages(c), PATIENCE):
            return True, "after 150,000 %ss, pages were back %.0f s after the list node's restart" % (kind, time.time() - began)
        shard = c.get("/v1/admin/migration")[1]["shards"][0]
        return (
            False,
            "after 150,000 %ss, pages still got %d, %.0f s after the list node's restart. Shard 0 has the live copies %r and says %r. Dead nodes: %r"
            % (
                kind,
                c.get("/v1/users/1/feed")[0],
                time.time() - began,
                shard["live"],
                shard["detail"],
                dead_nodes(c),
            ),
        )


main(body)
