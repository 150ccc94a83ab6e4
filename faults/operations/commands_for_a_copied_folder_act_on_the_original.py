"""A stopped local cluster's folder is copied, as a backup, and the original is started again. Commands with `--dir COPY` then act on the original:
`import` saves its events there for good and exits with 0, `migrate start` moves it, and `nodes restart` stops one of its nodes and leaves it down.

Control: the original is down during those commands. They fail, and it stays as it was.
"""

import os
import subprocess

from backup_lib import must
from erasure_lib import said
from fs import Cluster, alive, checkin, ndjson, until
from operator_lib import main, say


def body(bin, control):
    with Cluster(bin, "--shards", "1", "--partitions", "1", env={"FEEDSHIFT_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}) as c:
        c.save([checkin(1, 1)])
        must(c.run("local", "down"))
        subprocess.run(["cp", "-a", c.dir, c.dir + "-copy"], check=True)
        copy = Cluster(bin, dir=c.dir + "-copy")
        events = os.path.join(c.top, "test-data.ndjson")
        with open(events, "wb") as f:
            f.write(ndjson([checkin(2, i) for i in range(100)]))
        if not control:
            c.up()
        try:
            say("the copy's stopped nodes:", must(copy.run("local", "status")).stdout.count("stopped") - 1, "of", len(c.file["nodes"]))
            for command in ("import", events), ("migrate", "start", "--wait"), ("nodes", "restart", "east-row-1", "--timeout", "10"):
                say(*command[:2], said(copy.run(*command)))
        finally:
            copy.run("local", "down")
        if control:
            c.up()
        until(lambda: c.checkins() != 1, 3)
        saw = c.checkins(), c.get("/v1/admin/migration")[1]["shards"][0]["state"], alive(c.node("east-row-1")["pid"])
        return saw == (
            1,
            "idle",
            True,
        ), "after commands for the copy, the original counts %s check-ins of its 1, its shard is %s, and its east-row-1 runs: %s" % saw


main(body)
