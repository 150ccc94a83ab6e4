"""On 0.9.0 with the view `graph`, one user checks in at a restaurant id that gives the post's two facts one key. All nodes are then upgraded.
A replay now makes other rows, so if the old copies kept theirs, every comparison of the two would be a mismatch.

Right: a reshard succeeds, at the latest when it is started again. With ROLLBACK=1, reads go on in a rollback to the list store.
The control has another restaurant.
"""

import os
import time

from fs import checkin
from guards_lib import unmix
from operator_lib import Deployed, main
from optional_lib import MAX, add_row_store, mix
from release_lib import built, upgrade_stopped

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]
FLAGS = "--views", "graph", "--no-tls", "--partitions", "1", "--shards", "1", "--content-shards", "0", "--cut-ms", "100"


def body(bin, control):
    with built("18468e4a") as old, Deployed(old, HOSTS, *FLAGS) as c:
        author = next(user for user in range(1, 99) if unmix(mix(user) - 1) < MAX)
        c.save([checkin(author, 1, unmix(mix(author) - 1) + control), checkin(100, 1)], "e1")
        c.must("migrate", "start", "--wait")
        c.must("migrate", "finish", "--wait")
        upgrade_stopped(c, bin)
        if os.environ.get("ROLLBACK"):
            c.call("e1", "POST", "/v1/admin/migration/rollback", {})
            seen, details, end = [], set(), time.time() + 30
            while time.time() < end and c.shards("east")[0]["state"] != "idle":
                began = time.time()
                seen.append((c.get("e1", "/v1/users/100/posts")[0], time.time() - began))
                details.add(c.shards("east")[0]["detail"])
            return not any("differs" in detail for detail in details), "the worst read got %s; details: %s" % (max(seen), details)
        add_row_store(c, ["t1", "t2", "t3"], 3)
        moves = [c.run("migrate", "start", "--wait", timeout=60).returncode for _ in range(2)]
        return moves[-1] == 0, "the moves gave %s, and the first shard is %s" % (moves, [(s["state"], s["detail"]) for s in c.shards("east")][0])


main(body)
