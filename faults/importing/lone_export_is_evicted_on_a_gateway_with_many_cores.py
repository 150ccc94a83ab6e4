"""P113, P100: one plain `export` of likes with 19-digit ids is cut off every time, if the gateways have 8 cores and the default
heap, as `local up --memory-gb 4.5` plans them on a machine of 64 cores. The connections' budget is divided among the loops,
and one chunk of the export is larger than a loop's share, so the gateway closes its only client. No node dies.
control: the same with 2 cores."""

import os
import random

from backup_lib import CONTROL, edit_cluster_file, last_line, must, set_up
from fs import T0, Cluster, alive, launcher, ndjson, verdict

ROWS = 250000
bin, rnd = launcher(), random.Random(1)
long_id = lambda: str(rnd.randrange(10**18, 2**63))
with set_up(), Cluster(bin, "--memory-gb", "4.5", "--partitions", "1") as c:
    users, posts = [long_id() for _ in range(200)], [{"author": long_id(), "id": long_id()} for _ in range(200)]
    path, gateways = os.path.join(c.top, "likes.ndjson"), c.names("east", "gateway")
    with open(path, "wb") as f:
        f.write(ndjson({"id": long_id(), "actor": rnd.choice(users), "time": T0 + i, "type": "like", "post": rnd.choice(posts)} for i in range(ROWS)))
    must(c.run("import", path))
    c.kill(*gateways)
    edit_cluster_file(c, nodes=[dict(n, cores=2 if CONTROL else 8) if n["name"] in gateways else n for n in c.file["nodes"]])
    c.up()
    results = [c.run("export", "--output", os.path.join(c.top, "backup.ndjson")) for _ in range(3)]
    closed = [line for g in gateways for line in c.get("/metrics", g)[1].split("\n") if 'limit="connections"' in line]
    verdict(
        all(r.returncode == 0 for r in results),
        "exports: %s; dead gateways: %s; %s"
        % (["exit %d: %s" % (r.returncode, last_line(r)[:110]) for r in results], [g for g in gateways if not alive(c.node(g)["pid"])], closed),
    )
