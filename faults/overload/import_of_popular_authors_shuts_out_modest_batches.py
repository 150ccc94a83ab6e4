"""In a partition, an import of popular authors' posts, sorted by author, makes another caller's modest batches get 429.

A slice of such a run is far heavier than any other. If a gateway shares out turns and not time, the
smallest write gets far less than half of the time. Right: each batch of 1,500 check-ins gets 200.
control: the same posts, with the authors taking turns.
"""

import os
import subprocess
import time

from clients_lib import warm
from fs import T0, Cluster, checkin, launcher, ndjson, verdict
from move_lib import CONTROL, main, say

AUTHORS, FANS, POSTS, SIZE = 100, 300, 400, int(os.environ.get("SIZE", 1500))


def run():
    with Cluster(launcher(), "--memory-gb", "8", "--shards", "4") as c:
        warm(c)
        c.save([{"id": a, "actor": 5000 + f, "time": T0, "type": "follow", "user": 100 + a} for a in range(AUTHORS) for f in range(FANS)])
        posts = [checkin(100 + a, i) for a in range(AUTHORS) for i in range(POSTS)]
        if CONTROL:
            posts.sort(key=lambda e: e["id"])
        path = os.path.join(c.top, "posts.ndjson")
        with open(path, "wb") as f:
            f.write(ndjson(posts))
        time.sleep(3)
        if not os.environ.get("LINK_UP"):
            c.run("local", "partition")
            time.sleep(3)

        def batch(n):
            began = time.time()
            status, body, _ = c.post([checkin(20000 + i, n, 9) for i in range(SIZE)], "east-gateway-%d" % (1 + n % 2))
            say("a batch of %d: %d after %.1f s" % (SIZE, status, time.time() - began), body if status != 200 else "")
            return status

        batch(0), batch(1)
        say("the import begins")
        importer = subprocess.Popen([c.bin, "import", path, "--dir", c.dir])
        try:
            time.sleep(12)
            got = [batch(n) for n in range(2, 6)]
            if importer.poll() is not None:
                say("the import had ended")
        finally:
            importer.kill()
            importer.wait()
    verdict(set(got) == {200}, "the other caller's batches got %s" % got)


main(run)
