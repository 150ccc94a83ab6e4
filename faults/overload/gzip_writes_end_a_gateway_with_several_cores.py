"""P99, P100, and CHANGELOG's "gzip bodies no longer end a gateway". Eight valid gzip writes at once, each 9 KB on the wire and 8 MB
inflated, end a gateway with OutOfMemoryError. It has 8 cores and the default heap, as `local up --memory-gb 4.5` plans it on a
machine of 64 cores; 4 cores do too. The budget for bodies counts only the compressed bytes, and each loop inflates and parses two
bodies at once, at about 40 MB each, so that memory follows the cores and not the heap.
control: the same writes without gzip, which get 200 or 429."""

import collections
import gzip
import threading
import time

from backup_lib import CONTROL, edit_cluster_file, must, set_up
from clients_lib import warm
from fs import T0, Cluster, alive, launcher, ndjson, verdict

GATEWAY, CORES, WRITERS = "east-gateway-1", 8, 8

with set_up(), Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4") as c:
    c.kill(GATEWAY)
    edit_cluster_file(c, nodes=[dict(n, cores=CORES) if n["name"] == GATEWAY else n for n in c.file["nodes"]])
    must(c.start(GATEWAY))
    warm(c)
    plain = ndjson({"id": i, "actor": 9, "time": T0, "type": "edit", "post": {"author": 9, "id": 1000}, "text": "x" * 32000} for i in range(250))
    body, headers = (plain, {}) if CONTROL else (gzip.compress(plain), {"Content-Encoding": "gzip"})
    got: collections.Counter[int] = collections.Counter()
    node = c.node(GATEWAY)
    for _ in range(3):
        threads = [threading.Thread(target=lambda: got.update([c.post(body, headers=headers)[0]])) for _ in range(WRITERS)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(1)
        if not alive(node["pid"]):
            break
    lives, last = alive(node["pid"]), c.log(GATEWAY).strip().split("\n")[-1]
verdict(lives, "the writes got %s; the gateway (%d cores, %d MiB) %s" % (dict(got), CORES, node["heap_mb"], "lives" if lives else "has ended: " + last))
