"""The east's first control node has a disk that takes 40 ms for a sync, and has been restarted once. Then the west is lost.

Promise (docs/recovery.md, "A data center is gone for long"): `abandon` lets the survivor go on as if it were alone.
With `control`, the disk is as slow, but the node is not restarted and so keeps the lead.
"""

import re
import signal
import time

from fs import checkin, until
from operator_lib import main, say
from pairs_lib import need
from quorum_lib import Rig

EAST, WEST = ["a", "b", "c"], ["x", "y", "z"]
LINES = ["%s %s 1 %slog,control,row" % (n, dc, "gateway," * (n in "bx")) for dc, nodes in (("east", EAST), ("west", WEST)) for n in nodes]
SYNC_MS, PATIENCE = 40, 60


def body(bin, is_control):
    with Rig(bin, LINES, "--partitions", "1", "--shards", "1", "--store", "row") as c:
        c.save([checkin(1, 1)], "x")
        need(until(lambda: c.count("b") == 1, 20), "the west's event does not show in the east")
        need(until(lambda: c.leader(-1) == "a", 30), "the preferred node does not lead control")
        c.disks(("s", "/data/a/", 0, SYNC_MS))
        if not is_control:
            c.stop("a", how=signal.SIGTERM)
            c.start("a")
            time.sleep(1)
            c.await_ready()
        c.stop(*WEST)
        time.sleep(15)
        start, tries = time.time(), []
        while time.time() < start + PATIENCE and not (tries and tries[-1].returncode == 0):
            tries.append(c.run("abandon", "--dc", "west", timeout=PATIENCE))
        said = " ".join((tries[-1].stdout + tries[-1].stderr).split())[-250:]
        is_alone = until(lambda: (answer := c.get("b", "/v1/restaurants/7/counters"))[0] == 200 and "Feedshift-Behind" not in answer[2], 10)
        terms = sum(len(re.findall(r"Raft group -1 .*hands over", c.log(n))) for n in EAST)
        say(said)
        return tries[
            -1
        ].returncode == 0 and is_alone, "abandon exited with %s in %.0f s; the east goes on alone: %s; control's leader ended its term %d times" % (
            [r.returncode for r in tries],
            time.time() - start,
            bool(is_alone),
            terms,
        )


main(body)
