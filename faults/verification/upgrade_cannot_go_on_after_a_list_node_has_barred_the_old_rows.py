"""An upgrade from 0.9.0 to 0.9.1 has stopped after the list node, whose digest of four colliding likes has barred the row copies.
The operator stops all nodes, and starts them on this release.

Right: reads are answered again. The control has no colliding likes.
"""

import signal

from fs import T0, checkin, until
from operator_lib import Deployed, SetUp, main
from optional_lib import MAX, like, mix
from release_lib import built, upgrade_stopped

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]
FLAGS = "--views", "likes", "--no-tls", "--partitions", "2", "--shards", "2", "--content-shards", "0", "--cut-ms", "100"


def body(bin, control):
    def feed():
        return c.get("e1", "/v1/restaurants/7/feed")[0]

    with built("18468e4a") as old, built("f287ec34") as between, Deployed(old, HOSTS, *FLAGS) as c:
        posts = [(author, (mix(1) + 1 - mix(author) + author * control) & MAX) for author in range(1, 5)]
        c.save([checkin(author, id, time=T0) for author, id in posts] + [like(99, i, *post) for i, post in enumerate(posts)], "e1")
        c.must("migrate", "start", "--wait")
        c.bin = between
        c.stop("l1", how=signal.SIGTERM)
        c.start("l1")
        if not control and not until(lambda: any(s["blocked"] and "differs" in s["detail"] for s in c.shards("east")) and feed() == 503, 90):
            raise SetUp("the row copies were not barred")
        if control:
            c.await_ready()
        upgrade_stopped(c, bin)
        return until(lambda: feed() == 200, 5), "the feed gets %d, and the shards say %s" % (feed(), [shard["detail"] for shard in c.shards("east")])


main(body)
