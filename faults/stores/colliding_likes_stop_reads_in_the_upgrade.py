"""A 0.9.0 cluster with the view `likes` has moved, and still keeps its list copies. One user has liked four posts whose likers share a row.
The operator upgrades as the changelog says. The list node goes first, and its new digest differs from those of the older row nodes.

Right: `nodes restart` ends, and reads go on, since the list store serves no shard. The control shifts the ids, so that no two posts share a row.
OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import concurrent.futures
import contextlib
import os
import time

from fs import T0, checkin
from operator_lib import Deployed, main, say
from optional_lib import MAX, like, mix
from release_lib import built

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]
FLAGS = "--views", "likes", "--no-tls", "--partitions", "2", "--shards", "2", "--content-shards", "0", "--cut-ms", "100"


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Deployed(old, HOSTS, *FLAGS) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        posts = [(author, (mix(1) + 1 - mix(author) + author * control) & MAX) for author in range(1, 5)]
        c.save([checkin(author, id, time=T0) for author, id in posts] + [like(99, i, *post) for i, post in enumerate(posts)], "e1")
        c.must("migrate", "start", "--wait")
        c.bin = bin
        restart = pool.submit(c.run, "nodes", "restart", "--with-list", "--timeout", "30", timeout=200)
        seen = []
        while not restart.done() or len(seen) < 60:
            seen.append(any(c.get(gateway, "/v1/restaurants/7/feed")[0] == 200 for gateway in ("e3", "e1")))
            if len(seen) % 20 == 0:
                say("served" if seen[-1] else "refused", [(s["state"], s["live"], s["detail"][:300]) for s in c.shards("east")])
            time.sleep(0.25)
        result = restart.result()
        return result.returncode == 0 and seen.count(
            False
        ) <= 2, "%d of %d feed reads failed at two gateways, the last was %s, and nodes restart gave %d: %s" % (
            seen.count(False),
            len(seen),
            "served" if seen[-1] else "refused",
            result.returncode,
            " ".join((result.stdout + result.stderr[-200:]).split()),
        )


main(body)
