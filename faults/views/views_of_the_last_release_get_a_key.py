"""Views that 0.9.3 built have no key, so likes with chosen ids share a cell. The cluster is upgraded node by node, under traffic.

Right: both views are rebuilt with a key, no read of a view fails meanwhile, and all answers stay right.
Control: the cluster is of this release from the start.
"""

import glob
import os

from fs import until
from operator_lib import Deployed, main, say
from optional_lib import MAX, Load, like, mix, views
from release_lib import LAST_RELEASE, built


def body(bin, control):
    os.environ["FEEDSHIFT_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"
    with built(LAST_RELEASE) as old:
        lines = ["e%d east 1" % i for i in (1, 2, 3, 4)]
        flags = "--no-tls", "--store", "row", "--views", "likes,graph", "--partitions", "1", "--shards", "2", "--cut-ms", "100"
        with Deployed(bin if control else old, lines, *flags) as c:
            gateways = c.names("east", "gateway")
            chosen = [like(5000, author, author, -mix(author) & MAX) for author in range(100, 2100)]
            c.save(chosen, gateways[0])
            traffic = Load(c, gateways)
            traffic.model.add(chosen)
            c.bin = bin
            # A pause keeps the rebuild apart from the restarts, in which calls to the restarted gateway fail.
            c.must("migrate", "pause")
            c.must("nodes", "restart", "--dc", "east")
            is_wrong = bool(traffic.wrong)
            is_right = traffic.audit("after the restarts")
            c.must("migrate", "resume")

            def is_done():
                folders = [c.node(row)["data_dir"] + "/view-" for row in c.names("east", "row")]
                are_keyed = all(glob.glob("%s%s/%s-*/rows/shard-*" % (f, v, v)) for f in folders for v in ("likes", "graph"))
                are_freed = not any(glob.glob(f + "*/rows/shard-*") for f in folders)
                return are_keyed and are_freed and all(v["state"] == "serving" and not v["detail"] for v in views(c, gateways[0]).values())

            if not until(is_done, 90):
                return False, "the views have no key: %s" % views(c, gateways[0])
            seen = dict(traffic.seen)
            is_wrong |= bool(traffic.wrong)
            is_right &= traffic.audit("after the rebuild")
            traffic.over = True
            say(c.must("migrate", "verify", "--wait").stdout.splitlines()[0])
            return is_right and not is_wrong and set(seen) <= {200}, "reads during the rebuild: %s" % seen


main(body)
