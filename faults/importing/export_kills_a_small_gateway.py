"""One plain `export` of likes with 19-digit ids ends a gateway with OutOfMemoryError, in a cluster of `--memory-gb 2`.

The gateway turns each 4 MiB range of the log into JSON in one piece, whatever its heap. Running the export again, as
the message advises, ends the other gateway too.

control: the same events and exports, with `--memory-gb 4.5`.
"""

import os
import random
import time

from backup_lib import CONTROL, last_line, must, set_up
from fs import T0, Cluster, alive, launcher, ndjson, until, verdict

ROWS = 250000
bin, rnd = launcher(), random.Random(1)
long_id = lambda: str(rnd.randrange(10**18, 2**63))
with set_up(), Cluster(bin, "--memory-gb", "4.5" if CONTROL else "2", "--partitions", "1") as c:
    users, posts = [long_id() for _ in range(200)], [{"author": long_id(), "id": long_id()} for _ in range(200)]
    path = os.path.join(c.top, "likes.ndjson")
    with open(path, "wb") as f:
        f.write(ndjson({"id": long_id(), "actor": rnd.choice(users), "time": T0 + i, "type": "like", "post": rnd.choice(posts)} for i in range(ROWS)))
    must(c.run("import", path, "--parallel", "1", timeout=240))
    gateways = c.names("east", "gateway")
    dead = lambda: [g for g in gateways if not alive(c.node(g)["pid"])]
    if dead() or not until(lambda: c.get("/readyz")[0] == 200, 60):
        raise RuntimeError("the cluster is not well before the export")
    results = []
    for _ in range(2):
        results.append(c.run("export", "--output", os.path.join(c.top, "backup.ndjson")))
    time.sleep(5)
    causes = [c.log(g).strip().split("\n")[-1][-90:] for g in dead()]
    verdict(
        not dead() and all(r.returncode == 0 for r in results),
        "exports: %s; dead gateways: %s %s" % (["exit %d: %s" % (r.returncode, last_line(r)[:130]) for r in results], dead(), causes),
    )
