"""A cluster is restored, and archives some segments before it has claimed the archive. One log node is down meanwhile, and archives them later.
The cluster goes on. Then a log node gets an empty disk.

Right: it finds its earlier objects, and nothing is called damaged. Control: it claims the archive at once.
"""

import signal
import time

from erasure_lib import Archived, claim
from fs import T0, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, put_back, said, snapshot, start_all
from restore_lib import objects


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:
        ids = iter(range(1, 10**9))

        def fill(batches):
            for _ in range(batches):
                c.save([dict(id=next(ids), actor=6, time=T0, type="edit", post={"author": 6, "id": 0}, text="x" * 30000) for _ in range(20)], "e1")
            time.sleep(4)
            say("objects:", [len(objects(c.archive, name)) for name in c.names()])

        fill(46)
        c.stop(*c.names(), how=signal.SIGTERM)
        snapshot(c, c.names(), "old")
        start_all(c, c.names())
        c.await_ready()
        time.sleep(2)
        c.stop(*c.names(), how=signal.SIGTERM)
        put_back(c, c.names(), "old")
        start_all(c, c.names())
        c.await_ready()
        if control:
            claim(c, "east")
        c.stop("e3", how=signal.SIGTERM)
        fill(60)
        claim(c, "east")
        c.start("e3")
        c.await_ready()
        fill(160)
        c.stop("e3")
        put_back(c, ["e3"])
        began = time.time()
        c.start("e3")
        ready = until(lambda: c.monitor("e3", "/readyz")[0] == 200, 100)
        took = time.time() - began
        damage = sum(c.metric("e3", "feedshift_archive_damage_total").values())
        lines = [line for line in c.log("e3").splitlines() if "damaged" in line]
        say("\n".join(lines[:3] + lines[-2:]))
        purge = c.run("purge", "--wait", "--patience", "15", timeout=60)
        right = ready and not damage and purge.returncode == 0
        return right, "e3 %s ready after %.0f s, with %d reads of missing objects; purge: %s" % ("is" if ready else "is NOT", took, damage, said(purge))


main(body)
