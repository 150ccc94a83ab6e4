"""A 0.9.0 cluster with the view `likes` has moved, and still keeps its list copies. One user has liked four posts whose likers share a row.
All nodes are stopped and upgraded. The list copy is then new, and the row copies are those of a release that hashed such a row in another way.

Right: they agree in a verification, and reads go on. The control shifts the ids, so that no two posts share a row.
"""

from fs import T0, checkin
from operator_lib import Deployed, main
from optional_lib import MAX, like, mix
from pairs_lib import said
from release_lib import built, upgrade_stopped

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]
FLAGS = "--views", "likes", "--no-tls", "--partitions", "2", "--shards", "2", "--content-shards", "0", "--cut-ms", "100"


def body(bin, control):
    with built("18468e4a") as old, Deployed(old, HOSTS, *FLAGS) as c:
        posts = [(author, (mix(1) + 1 - mix(author) + author * control) & MAX) for author in range(1, 5)]
        c.save([checkin(author, id, time=T0) for author, id in posts] + [like(99, i, *post) for i, post in enumerate(posts)], "e1")
        c.must("migrate", "start", "--wait")
        upgrade_stopped(c, bin)
        verify = c.run("migrate", "verify", "--wait", timeout=90)
        mismatches = [shard["mismatch"] for shard in c.shards("east") if shard.get("mismatch")]
        status = c.get("e1", "/v1/restaurants/7/feed")[0]
        return verify.returncode == 0 and not mismatches and status == 200, "verify: %s; mismatches: %s; the feed gets %d" % (said(verify), mismatches, status)


main(body)
