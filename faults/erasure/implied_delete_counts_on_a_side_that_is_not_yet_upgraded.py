"""Both sides of a 0.9.3 cluster go back to disks from before ten deletes, whose posts are erased in the archive. The east is upgraded, and a backup is taken there.
Its log saves implied deletes, which neither side may count.

Right: both count only the app's deletes. Control: all nodes start on the new release.
"""

import glob
import signal
import time

from erasure_lib import SECRET, Archived, data, deletes
from fs import checkin, until
from operator_lib import main
from pairs_lib import EAST, ONE, WEST, need, put_back, snapshot, start_all
from release_lib import LAST_RELEASE, built
from restore_lib import fill_log


def body(bin, control):
    with built(LAST_RELEASE) as old, Archived(old, EAST + WEST, *ONE) as c:

        def upgrade(dc):
            for name in c.names(dc):
                c.stop(name, how=signal.SIGTERM)
                c.bins[name] = bin
                c.start(name)
                c.await_ready()

        def counted():
            time.sleep(4)
            return [c.get(gateway, "/v1/users/100/counters")[1]["deletes"] for gateway in ("e1", "w1")]

        posts = [checkin(100, id, text=SECRET) for id in range(1, 11)]
        c.save(posts, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")
        snapshot(c, c.names(), "old")
        c.save(deletes(posts), "e1")
        c.must("purge", "--wait")
        c.stop(*c.names())
        put_back(c, c.names(), "old")
        if control:
            c.bins.update(dict.fromkeys(c.names(), bin))
        start_all(c, c.names())
        c.await_ready()

        upgrade("east")
        c.must("export", "--dc", "east", bin=bin)
        during = counted()
        upgrade("west")
        after = counted()
        c.save(deletes(posts), "e1")
        resent = counted()
        saw = "the east and the west count %s deletes in the upgrade, %s after it, and %s once the app has sent its ten again" % (during, after, resent)
        return (during, after, resent) == ([0, 0], [0, 0], [10, 10]), saw


main(body)
