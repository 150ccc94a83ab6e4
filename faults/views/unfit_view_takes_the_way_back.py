"""All shards have moved, and the list node keeps its copies for a rollback. `likes` is enabled, does not fit that node, and stays
`building`. Users then post until the list copies take 60% of their room. The view must give way, so that a rollback still works.

The control does not enable the view.
"""

import os
import time

from fs import T0, checkin, until
from operator_lib import Deployed, SetUp, main, say
from optional_lib import load, views

LINES = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "el east 1 list"]


def body(bin, control):
    with Deployed(bin, LINES, "--no-tls", "--partitions", "2", "--shards", "2", "--cut-ms", "100") as c:
        store = lambda: c.get("e1", "/v1/admin/migration")[1]["list_store"]
        state = lambda: (store(), views(c, "e1").get("likes"), [(s["state"], s["detail"]) for s in c.shards("east")])
        load(c, "e1", 0, int(os.environ.get("LIKES", 2_400_000)))
        c.must("migrate", "start", "--no-throttle", "--wait")
        if not control:
            c.must("views", "enable", "likes")
            if not until(lambda: views(c, "e1").get("likes", {}).get("blocked"), 60):
                raise SetUp("the view was to lack room: %s" % views(c, "e1"))
        say(*state())
        fullest = 0
        for id in range(10**9, 10**9 + 3400, 20):
            c.save([checkin(id + i, id + i, 8, text=os.urandom(15000).hex(), time=T0) for i in range(20)], "e1")
            fullest = max(fullest, store()["kept_fullness"])
            time.sleep(0.08)
        time.sleep(3)
        say("the list copies took at most %.2f of the room" % fullest, *state())
        rollback = c.run("migrate", "rollback", "--wait", timeout=30)
        say(*state())
        say([x[11:120] for x in c.log("el").splitlines() if "WARN" in x][-8:])
        return rollback.returncode == 0, "the list copies took at most %.0f%% of their room; given up: %s; rollback --wait gave %d" % (
            100 * fullest,
            store()["given_up"],
            rollback.returncode,
        )


main(body)
