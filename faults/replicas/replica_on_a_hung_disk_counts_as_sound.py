"""A log and control node's disk hangs under writes. The other two go on, so each group is one failure from an outage.

Promises: `feedshift_raft_current` is 1 only if the replica's storage works and it leads or is heard by a leader, and FeedshiftRaftGroupShort fires if
it adds up to less than 3 (docs/metrics.md). `nodes restart` stops a node only while all others are ready (docs/machines.md), so the node must not say
that it is.
With `control`, the syncs fail with an error and do not hang.
"""

import time

from fs import until
from leaders_lib import Writers
from operator_lib import main, say
from pairs_lib import need
from quorum_lib import EIO, Rig

NODES = ["a", "b", "c"]
LINES = ["g east 1 gateway,list"] + [n + " east 1 log,control,row" for n in NODES]
HANG = 70


def body(bin, is_control):
    with Rig(bin, LINES, "--partitions", "1", "--shards", "1") as c:
        writers = Writers(c, "g", [10, 11], pause=0.05)
        need(until(lambda: c.leader(0) == c.leader(-1) == "a", 30), "the preferred node does not lead")
        c.disks(("ws", "/data/c/", EIO, 0) if is_control else ("ws", "/data/c/", 0, 600_000))
        start = time.time()

        def is_noticed():
            current = c.metric("c", "feedshift_raft_current")
            return c.monitor("c", "/readyz")[0] != 200 and (not current or not any(current.values()))

        noticed = until(is_noticed, HANG, 1)
        time.sleep(3)
        entries = {n: c.metric(n, "feedshift_raft_committed_index").get('{group="0"}', 0) for n in NODES}
        need(entries["a"] > entries["c"] + 20, "the replica has not stood still: %s" % entries)
        writers.stop()
        say(c.run("nodes", "list").stdout)
        return noticed, "after %.0f s the node is %d entries behind; /readyz gives %d, and feedshift_raft_current is %s" % (
            time.time() - start,
            entries["a"] - entries["c"],
            c.monitor("c", "/readyz")[0],
            c.metric("c", "feedshift_raft_current"),
        )


main(body)
