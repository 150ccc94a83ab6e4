"""A cluster has added a log node and drained a first one, which is stopped for good, as the runbook allows. Then every disk is lost.
The operator starts the remaining nodes from the cluster file with `--new-cluster`, to restore the backup.

Right: the new cluster takes the backup, or its nodes refuse the start with exit code 2. In the control the drained machine starts too.
"""

import os
import shutil

from fs import checkin, until
from moves_lib import CORE, Small
from operator_lib import main
from pairs_lib import add_logs, await_drained, brief, said


def body(bin, control):
    c = Small(bin)
    c.lines.insert(0, "first east 1 log")
    with c:
        c.save([checkin(actor, 1) for actor in range(100)], "e1")
        add_logs(c, "east", "later")
        c.must("nodes", "drain", "first")
        c.spread()
        c.start("later")
        await_drained(c, "first")
        c.stop("first")
        backup = os.path.join(c.top, "backup.ndjson")
        c.must("export", "--output", backup)

        c.stop(*CORE, "later")
        shutil.rmtree(os.path.join(c.top, "data"))
        for name in CORE + ["later"] + ["first"] * control:
            c.start(name, "--new-cluster")
        until(lambda: 2 in c.exits["e1"] or c.get("e1", "/readyz")[0] == 200, 40)
        if 2 in c.exits["e1"]:
            return True, "the start was refused: " + c.log("e1")[-300:]
        restore = c.run("import", backup, timeout=15)
        right = restore.returncode == 0 and until(lambda: c.pages(3) == {200: 3}, 5)
        return right, "/readyz gives %s, and import gave %s" % (brief(c.get("e1", "/readyz")), said(restore))


main(body)
