"""Promise (docs/architecture.md, docs/internals/verification.md): "No single event can be heavy", a feed past a fan-out limit "gives the same answers
and digests", and `migrate verify` compares the copies' digests. Cutovers, repairs and purges wait for such verifications.

Trigger: a cluster has moved to the row store. An account with 200,000 posts has 200 followers, and its posts are taken down with hide. The next
verification stands still with all log nodes busy. There is no fault, and next to no load.
Control: the posts were deleted.
"""

import time

from fs import T0, Cluster, until
from lopsided_lib import SPAMMER, dead_nodes, import_spammer
from operator_lib import SetUp, main

POSTS, FOLLOWERS, PATIENCE = 200_000, range(2000, 2200), 120


def body(bin, is_control):
    with Cluster(bin, "--partitions", "2", "--list-copies", "1", "--memory-gb", "4.5") as c:
        c.save([{"id": 1, "actor": user, "time": T0, "type": "follow", "user": SPAMMER} for user in FOLLOWERS])
        moved = c.run("migrate", "start", "--wait")
        if moved.returncode:
            raise SetUp("the move gave %d: %s" % (moved.returncode, moved.stderr[-300:]))
        import_spammer(c, POSTS, ("delete" if is_control else "hide",))
        if not until(lambda: c.get("/v1/users/%d/feed" % FOLLOWERS[0])[1].get("entries") == [], 10):
            raise SetUp("a follower's feed still has posts")
        began = time.time()
        done = c.run("migrate", "verify", "--wait", "--patience", str(PATIENCE), timeout=PATIENCE)
        return done.returncode == 0, "migrate verify --wait %s after %.0f s: %s. Dead nodes: %r" % (
            "had not ended" if done.returncode == 124 else "gave %d" % done.returncode,
            time.time() - began,
            "".join(done.stderr.strip().splitlines()[-1:])[:300],
            dead_nodes(c),
        )


main(body)
