"""A row node is marked with `nodes drain`, and still runs, holds its copies and serves. A purge does not ask it, and says that all is erased.

Control: the node is not drained. A purge that refuses or waits for the node passes too.
"""

import time

from erasure_lib import data, deletes, holders, secrets
from fs import until
from operator_lib import Deployed, SetUp, main, say

HOSTS = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 row"]


def body(bin, control):
    with Deployed(bin, HOSTS, "--store", "row", "--partitions", "2", "--shards", "4", "--content-shards", "0", "--no-tls") as c:
        posts = secrets()
        c.save(posts, "e1")
        c.must("purge", "--wait")  # Nothing is deleted yet. This only makes the row nodes write their files.
        if not until(lambda: holders(c.node("e4")["data_dir"]), 90, 1):
            raise SetUp("e4 has saved no text")
        c.save(deletes(posts), "e1")
        if not control:
            c.must("nodes", "drain", "e4")
            c.spread()
        time.sleep(5)
        say(c.run("nodes", "list").stdout)
        purge = c.run("purge", "--wait", "--patience", "15", timeout=90)
        status = c.get("e1", "/v1/admin/purge")[1]
        waiting = sum(c.get("e1", "/v1/admin/erasures/%d" % post["actor"])[1]["waiting"] for post in posts)
        left = holders(data(c))
        claims = purge.returncode == 0 or status["state"] == "done" or waiting == 0
        return not (claims and left), "purge gave exit %d, the state is %s, %d posts are waiting, and these files hold deleted texts: %s" % (
            purge.returncode,
            status["state"],
            waiting,
            left,
        )


main(body)
