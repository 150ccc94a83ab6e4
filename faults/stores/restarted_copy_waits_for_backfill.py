"""Shard 15 is finished, and the others backfill under `migrate limit 1`. A row node is restarted. Its copy of shard 15 lacks only
a few seconds of the log, but waits behind the whole paced backfill, so the node stays unready and the shard is a copy short.
Control: the finished shard is 0, whose turn comes first."""

import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, broken, command, main, reach, say, shards, status, text


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        posts = [checkin(1 + i % 200, i, i % 50, text=text(30000)) for i in range(1, 2001)]
        for at in range(0, len(posts), 50):
            c.save(posts[at : at + 50])
        loaded, served = time.time(), 0 if CONTROL else 15
        command(c, "start", shards=[served])
        reach(c, "moved", [served])
        command(c, "finish", shards=[served])
        reach(c, "finished", [served])
        time.sleep(max(0, loaded + 40 - time.time()))  # or the list store's growth would lift the limit
        command(c, "limit", percent=1)
        command(c, "start")
        time.sleep(3)
        if status(c)["pace"] > 0.011:
            broken("the limit is not in force")
        c.kill("east-row-1")
        time.sleep(1)
        began = time.time()
        r = c.start("east-row-1")
        say("`local start`:", r.stdout.strip()[-200:], r.stderr.strip()[-200:])
        back = until(lambda: "east-row-1" in shards(c)[served]["live"], 45 - (time.time() - began))
        say([line[24:] for line in c.log("east-row-1").splitlines() if "replaying" in line][-2:], "progress", shards(c)[7]["progress"])
        verdict(back, "%.0f s after the restart, shard %d's live copies are %s" % (time.time() - began, served, shards(c)[served]["live"]))


main(run)
