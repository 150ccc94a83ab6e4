"""A cluster file that every node refuses ends the apps' token in the whole cluster, for good, once any one node restarts with it.

The tokens are rotated and retired. Then one row node is given a copy of the file from before that, with `generation` raised,
as the log line advises for going back. (Three commands on a colleague's old copy give the same file.) The node refuses it, since it has a removed token.
The node is restarted. It now follows the file that it had refused, takes the current tokens for removed, and tells all other nodes.
Right: the gateways, which have only ever had the right file, go on accepting the current tokens.

control: the node is restarted with the right file.
"""

import json
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say


def body(bin, control):
    lines = [
        "%s%s" % (dc[0], line % dc)
        for dc in ("east", "west")
        for line in ("1 %s 1 gateway,list", "2 %s 1 log,control,row,gateway", "3 %s 1 log,control,row", "4 %s 1 log,control,row")
    ]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        old = c.file
        for step in "rotate", "retire":
            c.must("tokens", step)
            c.spread()
            time.sleep(2)
        c.save([checkin(1, 1)], "e1")
        if "generation" in c.file:
            old["generation"] = c.file["generation"] + 1
        c.spread(["w4"], json.dumps(old))
        time.sleep(3)
        say([line[11:] for line in c.log("w4").splitlines() if "Keeping the earlier" in line])

        def statuses():
            return {g: (c.get(g, "/v1/users/1/posts")[0], c.get(g, "/v1/admin/migration")[0]) for g in c.names(role="gateway")}

        is_right = lambda: set(statuses().values()) == {(200, 200)}
        if not is_right():
            raise SetUp("before the restart: %s" % statuses())
        if control:
            c.spread()
        c.stop("w4")
        c.start("w4")
        time.sleep(10)
        during = statuses()
        say("after w4's restart:", during)

        c.edit(lambda f: "generation" in f and f.update(generation=f["generation"] + 10))
        c.spread()
        c.stop("w4")
        c.start("w4")
        until(is_right, 10)
        after = statuses()
        return (
            set(during.values()) == set(after.values()) == {(200, 200)},
            "the current (app, admin) tokens get %s after one node's restart, and %s once all have the right file with a higher generation" % (during, after),
        )


main(body)
