"""A view serves in the west alone, as after `views enable --dc west`. It must still serve there after a refill from intact disks.

The control enables it on both sides.
"""

from fs import checkin, until
from operator_lib import Deployed, SetUp, main

LINES = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3)]
TOTALS = "/v1/totals?users=1"


def body(bin, control):
    with Deployed(bin, LINES, "--store", "row", "--no-tls", "--partitions", "2", "--shards", "2", "--cut-ms", "100") as c:
        west = c.names("west")
        c.save([checkin(1, 1)], "w1")
        c.must("views", "enable", "graph", "--wait", *([] if control else ["--dc", "west"]))
        before = c.get("w1", TOTALS)[:2]
        if before[0] != 200:
            raise SetUp("the view does not serve: %s" % (before,))
        c.stop(*west)
        c.must("abandon", "--dc", "west")
        for name in west:
            c.start(name)
        until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in west), 90)
        c.must("refill", "--dc", "west", timeout=300)
        after = c.get("w1", TOTALS)[:2]
        return after == before, "totals were %s, and are %s" % (before, after)


main(body)
