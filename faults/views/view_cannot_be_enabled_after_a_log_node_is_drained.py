"""A log node is drained and stopped for good, as the runbook says. `views enable` must still work.

The control leaves the drained node running.
"""

from fs import checkin, until
from operator_lib import Deployed, SetUp, main

LINES = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "l4 east 1 log"]


def body(bin, control):
    with Deployed(bin, LINES, "--store", "row", "--no-tls", "--partitions", "2", "--shards", "2", "--cut-ms", "100") as c:
        c.save([checkin(1, 1)], "e1")
        c.must("nodes", "drain", "--role", "log", "l4")
        c.spread()
        if not until(lambda: "log drained" in c.run("nodes", "list").stdout, 90, 1):
            raise SetUp("l4 is not drained")
        if not control:
            c.stop("l4")
        enable = c.run("views", "enable", "graph", "--wait")
        status, totals, _ = c.get("e1", "/v1/totals?users=1")
        saw = "enable gave %d %r, and totals %d %s" % (enable.returncode, enable.stderr, status, totals)
        return status == 200 and totals["users"]["1"]["checkins"] == 1, saw


main(body)
