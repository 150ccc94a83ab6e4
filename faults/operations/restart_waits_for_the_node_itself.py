"""`nodes restart NODE` waits for NODE itself to be sound, so it cannot carry out the runbook's "raise the node's heap_mb and restart it".

After a move the list node fills, and gives up its copies (FeedshiftWayBackLost). Every other node is ready and keeps up.
The operator raises heap_mb, copies the file and runs `nodes restart e1`. Right: e1 is restarted.

control: less is written, so e1 keeps its copies.
"""

import os
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    c = Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100")
    heap = lambda mb: c.edit(lambda f: [n.update(heap_mb=mb) for n in f["nodes"] if n["name"] == "e1"])
    plan = c.plan
    c.plan = lambda: (plan(), heap(200))
    with c:
        c.must("migrate", "start", "--wait")
        given_up = lambda: c.get("e2", "/v1/admin/migration")[1]["list_store"]["given_up"]
        for batch in range(1 if control else 50):
            c.save([checkin(i, 100 * batch + i, text=os.urandom(15000).hex()) for i in range(100)], "e2")
        if not control and not until(given_up, 20):
            raise SetUp("no copy was given up")
        heap(400)
        c.spread()
        time.sleep(5)
        print(c.must("nodes", "list", "--dc", "east").stdout)
        pid = c.procs["e1"].pid
        r = c.run("nodes", "restart", "e1", "--timeout", "45", timeout=200)
        return (
            c.procs["e1"].pid != pid,
            "nodes restart e1 %s it, and exited with %d: %s"
            % ("restarted" if c.procs["e1"].pid != pid else "did not restart", r.returncode, (r.stdout + r.stderr).strip().splitlines()[-1]),
        )


main(body)
