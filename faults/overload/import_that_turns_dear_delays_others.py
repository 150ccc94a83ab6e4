"""An import that turns at full speed from authors without followers to authors with many overshoots flow control, and others' events are late.

Another user posts in the east five times a second, and each post must show in the west within 3 s. No call of theirs may fail.
With `control` no author has followers.
"""

import os
import threading
import time

from memory_lib import T0, Cluster, checkin, follow, launcher, until, verdict
from move_lib import CONTROL, main

CHEAP, DEAR, AUTHORS, FOLLOWERS, OTHER = 1500000, 200000, 2000, 200, 7000000


def run():
    with Cluster(launcher(), "--memory-gb", "12", "--shards", "4") as c:
        if not (c.reach("start", "moved") and c.reach("finish", "finished")):
            raise RuntimeError("the move did not end")
        c.save(follow(100000 + (a * 37 + f * 101) % 50000, a, a + (AUTHORS if CONTROL else 0), T0) for a in range(AUTHORS) for f in range(FOLLOWERS))
        path = os.path.join(c.top, "posts.ndjson")
        with open(path, "w") as f:
            f.writelines(checkin(10000 + i % AUTHORS, i) + "\n" for i in range(CHEAP))
            f.writelines(checkin(i % AUTHORS, CHEAP + i) + "\n" for i in range(DEAR))
        c.settle()
        delays, failed, is_over = [], [], threading.Event()

        def watch(id):
            def shows():
                status = c.get("/v1/users/%d/posts/%d" % (OTHER, id), "west-gateway-1")[0]
                failed.extend([status] if status not in (200, 404) else [])
                return status == 200

            status = c.post([checkin(OTHER, id)], "east-gateway-2")[0]
            saved = time.time()
            if status != 200:
                failed.append(status)
            else:
                until(shows, 60, 0.1)
                delays.append(time.time() - saved)

        def other():
            for id in range(10**9):
                watch(id)
                if is_over.wait(0.2):
                    return

        user = threading.Thread(target=other)
        user.start()
        began = time.time()
        result = c.run("import", path, "--dc", "east", timeout=600)
        took = time.time() - began
        time.sleep(5)
        is_over.set()
        user.join()
        if result.returncode:
            raise RuntimeError("the import failed: " + result.stderr[-300:])
    verdict(
        max(delays) <= 3 and not failed, "the import took %.0f s; a post showed abroad after %.1f s at most; %d calls failed" % (took, max(delays), len(failed))
    )


main(run)
