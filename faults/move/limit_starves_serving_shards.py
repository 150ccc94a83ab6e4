"""`migrate limit 1` is meant for backfills, but it also paces the merges of row copies that already serve. With one shard finished
and taking writes while the others backfill, its files pile up until the row nodes stop applying: reads take seconds or get 503, and
small writes wait or get 429. Control: the same writes with no backfill under way."""

import os
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, command, failures, main, reach, say, shards, status, tally, text


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "64") as c:
        command(c, "start", "west")
        reach(c, "moved", dc="west")
        command(c, "finish", "west")
        posts = [checkin(2 + i % 200, i, i % 50, text=text(30000)) for i in range(1, 1801)]
        for at in range(0, len(posts), 50):
            c.save(posts[at : at + 50])
        loaded = time.time()
        hot = int(until(lambda: c.get("/v1/users/1/posts")[2].get("Feedshift-Shard"), 20))
        command(c, "start", shards=[hot])
        reach(c, "moved", [hot])
        command(c, "finish", shards=[hot])
        reach(c, "finished", [hot])
        time.sleep(max(0, loaded + 40 - time.time()))  # or the list store's growth would lift the limit
        command(c, "limit", percent=1)
        if not CONTROL:
            command(c, "start")
        t = Traffic(c, write_gap=0.025, read_gap=0.05, size=30000, users=1)
        more = [Traffic(c, write_gap=0.025, size=30000, users=1, readers=0, first_id=n * 10**9) for n in (2, 3, 4)]
        writes = lambda: t.writes + [x for m in more for x in m.writes]
        late = lambda: [x for x in t.reads if x[2] != 200 or x[1] > 1]
        since = time.time()
        folder = os.path.join(c.node("east-row-1")["data_dir"], "rows", "shard-%d" % hot)
        while time.time() - since < 60 and len(writes()) < 6000:
            mark = time.time()
            time.sleep(5)
            say(
                len(os.listdir(folder)),
                "files; live:",
                shards(c)[hot]["live"],
                "pace",
                status(c)["pace"],
                "| writes",
                tally(writes(), mark),
                "| reads",
                tally(t.reads, mark),
            )
        for each in [t] + more:
            each.stop()
        say(failures(writes())[:1], failures(t.reads)[:1])
        verdict(
            not failures(writes()) and len(late()) < 3,
            "writes %s; reads %s, %d of them failed or took over 1 s" % (tally(writes()), tally(t.reads), len(late())),
        )


main(run)
