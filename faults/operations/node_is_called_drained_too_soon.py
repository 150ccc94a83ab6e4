"""Before the move, `nodes list` calls a node `drained` as soon as the file marks it, while control still places every shard on it.

The runbook says to stop a node for good when `nodes list` says `drained`. If the rebalance was forgotten, or refused (here, because
it ran before the file was copied), the move then leaves every shard with two live row copies.
Right: the node is not called drained until the shards are placed elsewhere, or the move does without it.

control: the rebalance runs after the copy.
"""

import re
import time

from fs import checkin, until
from operator_lib import Deployed, main, say


def body(bin, control):
    lines = ["e1 east 1 list", "e2 east 1 gateway,log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control", "e5 east 1 row", "e6 east 1 row"] + [
        "w%d west 1" % i for i in (1, 2, 3, 4)
    ]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "4", "--content-shards", "0", "--cut-ms", "100") as c:
        c.save([checkin(i % 50, i) for i in range(500)], "e2")
        c.must("nodes", "drain", "e5")
        if control:
            c.spread()
        say("nodes rebalance exits with", c.run("nodes", "rebalance", "--dc", "east", "--wait").returncode)
        c.spread()
        time.sleep(2)
        line = next(line for line in c.must("nodes", "list", "--dc", "east").stdout.splitlines() if line.startswith("e5"))
        if not re.search(r"\bdrained\b", line):
            return True, "nodes list says: " + " ".join(line.split())
        c.stop("e5")
        c.must("migrate", "start", "--dc", "east", "--wait")
        live = lambda: [len(set(s["rows"]) & set(s["live"])) for s in c.shards("east")]
        until(lambda: set(live()) == {3}, 30)
        return set(live()) == {3}, "nodes list said '%s'; after the move the shards have %s live row copies, and their rows are on %s" % (
            " ".join(line.split()),
            live(),
            [s["rows"] for s in c.shards("east")],
        )


main(body)
