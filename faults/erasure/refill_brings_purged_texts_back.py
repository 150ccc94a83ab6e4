"""Both sides are purged, and no file holds the deleted texts. The west then loses its disks, and is refilled.
The east's log nodes send it the texts from their memory, so they are in the west's log files and exports again.

Control: the east's nodes are restarted in turn before the refill, which empties their memory.
"""

import shutil

from erasure_lib import SECRET, data, deletes, holders, secrets
from fs import until
from operator_lib import Deployed, SetUp, main

HOSTS = ["%s%d %s 1 %slog,control,row" % (dc[0], i, dc, "gateway," * (i == 1)) for dc in ("east", "west") for i in (1, 2, 3)]


def body(bin, control):
    with Deployed(bin, HOSTS, "--store", "row", "--partitions", "2", "--shards", "2", "--no-tls") as c:
        posts = secrets()
        c.save(posts, "e1")
        c.save(deletes(posts), "e1")
        c.must("purge", "--wait")
        if holders(data(c)) or SECRET in c.must("export", "--dc", "west").stdout:
            raise SetUp("the purge has left a text")
        for name in c.names("east") if control else []:
            c.stop(name)
            c.start(name)
            c.await_ready()
        c.stop(*c.names("west"))
        for name in c.names("west"):
            shutil.rmtree(c.node(name)["data_dir"])
            c.start(name)
        until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in c.names("west")), 60)
        if not until(lambda: c.run("refill", "--dc", "west", timeout=150).returncode == 0, 30, 2):
            raise SetUp("the refill failed")
        c.await_ready()
        exported, left = c.must("export", "--dc", "west").stdout.count(SECRET), holders(data(c))
        states = [c.get(gateway, "/v1/admin/purge")[1]["state"] for gateway in ("e1", "w1")]
        return not exported and not left, "the west's export has %d of the 40 purged texts, the purges are %s, and these files hold some: %s" % (
            exported,
            states,
            left,
        )


main(body)
