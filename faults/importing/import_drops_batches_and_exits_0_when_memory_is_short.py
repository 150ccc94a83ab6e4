"""`import --parallel 64` on a machine with 512 MiB of memory drops whole batches of events, and still exits with 0.

A sender thread that runs out of heap dies, and nobody notes that its batch was never sent. -XX:MaxRAM=512m makes Java size
the command's heap as it does on such a machine, or in such a container. The nodes are not touched.
An import that fails with any other exit code is right. It depends on which thread runs short first, so up to eight files are tried.

control: the command sees all of this machine's memory.
"""

import json
import os
import time

from backup_lib import CONTROL, set_up
from fs import T0, Cluster, launcher, until, verdict

ROWS = 100000
bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    path, seen = os.path.join(c.top, "edits.ndjson"), []
    began = time.time()
    for attempt in range(1 if CONTROL else 8):
        if time.time() - began > 180:
            break
        users = range(500 + 16 * attempt, 516 + 16 * attempt)
        with open(path, "w") as f:
            for i in range(ROWS):
                f.write(
                    json.dumps(
                        {
                            "id": i,
                            "actor": users[i % 16],
                            "time": T0 + i,
                            "type": "edit",
                            "post": {"author": users[i % 16], "id": 10**9},
                            "text": os.urandom(800).hex(),
                        }
                    )
                    + "\n"
                )
        result = c.run("import", path, "--parallel", "64", timeout=240, env={} if CONTROL else {"FEEDSHIFT_JAVA_OPTS": "-XX:MaxRAM=512m"})
        if result.returncode == 124:
            raise RuntimeError("the import did not end in time")
        if result.returncode:
            seen.append("exit %d" % result.returncode)
            continue

        def counted():
            status, body, _ = c.get("/v1/counters?users=" + ",".join(map(str, users)))
            return sum(user["edits"] for user in body["users"].values()) if status == 200 else None

        until(lambda: counted() == ROWS, 10)
        count = until(counted, 60)
        if count is None:
            raise RuntimeError("the counters could not be read")
        seen.append("exit 0 with '%s', and the counters have %d of %d rows" % (result.stdout.strip(), count, ROWS))
        if count != ROWS:
            verdict(False, "; ".join(seen))
    verdict(True, "; ".join(seen))
