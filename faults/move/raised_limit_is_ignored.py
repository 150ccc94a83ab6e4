"""`migrate limit 1` is raised to 100 during a backfill. The chunks that were asked for at 1% keep that pace, so the backfill
crawls on long after the status says 100. It is timed against a whole backfill at 100 in the same cluster.
Control: the limit is 100 both times."""

import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, broken, command, main, reach, say, shards, status, text


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        posts = [checkin(1 + i % 200, i, i % 50, text=text(30000)) for i in range(1, 4001)]
        for at in range(0, len(posts), 50):
            c.save(posts[at : at + 50])
        time.sleep(55)  # or the list store's growth would lift the limit
        took = []
        for percent in (100, 100 if CONTROL else 1):
            command(c, "limit", percent=percent)
            command(c, "start", shards=[0], cutover=False)
            if percent < 100:
                until(lambda: shards(c)[0]["progress"] > 0.02, 60)
                time.sleep(2)
                if status(c)["pace"] > 0.011:
                    broken("the limit is not in force")
                command(c, "limit", percent=100)
            began = time.time()
            time.sleep(1)
            pace = status(c)["pace"]
            reach(c, "ready", [0], 150)
            took.append(time.time() - began)
            say("begun at limit %d: ready after %.1f s at limit 100; the status gave pace %s" % (percent, took[-1], pace))
            command(c, "rollback")
            reach(c, "idle")
            time.sleep(2)
        verdict(took[1] < 1.5 * took[0] + 8, "a whole backfill took %.1f s at limit 100, and the second %.1f s from when its limit was 100" % tuple(took))


main(run)
