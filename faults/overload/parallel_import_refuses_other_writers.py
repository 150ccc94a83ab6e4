"""P99: a heavy import is slowed, and others' calls succeed. While `import --parallel 128` loads check-ins, another app's live
writes of 1,000 likes (100 KB) or three long reviews get 429 for as long as the import lasts. The import's bodies are under 1 MiB,
so they may fill the whole budget for bodies, and each holds its share for up to 8 s while it waits for its turn.
control: the same import with the default --parallel 4."""

import collections
import os
import subprocess
import time

from backup_lib import CONTROL, like, set_up
from clients_lib import warm
from fs import T0, Cluster, launcher, verdict

with set_up(), Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4") as c:
    warm(c)
    rows = os.path.join(c.top, "rows.ndjson")
    with open(rows, "w") as f:
        line = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d,"text":"%s"}\n'
        f.writelines(line % (i, 1000 + i % 5000, T0 + i, i % 300, "x" * 100) for i in range(1500000))
    importer = subprocess.Popen(
        [c.bin, "import", rows, "--dir", c.dir, "--partial", "--parallel", "4" if CONTROL else "128"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    got: collections.Counter[str] = collections.Counter()
    try:
        time.sleep(4)
        end, id = time.time() + 20, 0
        while time.time() < end and importer.poll() is None:
            id += 1000
            reviews = [{"id": id + i, "actor": 6, "time": T0, "type": "review", "restaurant": 7, "rating": 5, "text": "x" * 30000} for i in range(3)]
            for what, events in ("1,000 likes", [like(5, id + i, T0) for i in range(1000)]), ("3 reviews", reviews), ("1 like", [like(4, id, T0)]):
                status, body, _ = c.post(events)
                got["%s: %d%s" % (what, status, "" if status in (0, 200) else " " + body["detail"][:32])] += 1
            time.sleep(0.2)
    finally:
        importer.kill()
        importer.wait()
    if not got:
        raise RuntimeError("the import ended too soon")
verdict(all(key.endswith("200") for key in got), "other users' writes got %s" % dict(sorted(got.items())))
