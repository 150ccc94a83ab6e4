"""After finish the data outgrows the list node, so a rollback waits whole with `memory is short`. `start --no-cutover`
(which should only keep the row copies, and hold) takes the guard off: the shards that fit go to the list store and fill it,
and writes get 503 in both data centers. Control: the rollback alone, with the same writes."""

import json
import os
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, broken, command, failures, main, reach, say, shards, status, summary, tally, text


def load(c, first, count):
    posts = [checkin(1 + i % 200, i, i % 50, text=text(30000)) for i in range(first, first + count)]
    for at in range(0, count, 20):
        c.save(posts[at : at + 20])


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        for dc in ("east", "west"):
            command(c, "start", dc)
        for dc in ("east", "west"):
            reach(c, "moved", dc=dc)
            command(c, "finish", dc)
            reach(c, "finished", dc=dc)
        c.kill("east-list-1")  # a small list node, so that little data outgrows it
        file = c.file
        next(n for n in file["nodes"] if n["name"] == "east-list-1")["heap_mb"] = 160
        with open(os.path.join(c.dir, "cluster.json"), "w") as f:
            json.dump(file, f)
        c.start("east-list-1")
        load(c, 1, 4000)
        command(c, "rollback")
        if not until(lambda: any("memory is short" in s["detail"] for s in shards(c)), 90):
            broken("the rollback does not lack memory: " + summary(c))
        time.sleep(8)
        say("after rollback:", summary(c))
        if any(s["serving"] == "list" for s in shards(c)):
            broken("the rollback did not wait whole")
        if not CONTROL:
            say(c.run("migrate", "start", "--no-cutover", "--dc", "east").stdout.strip()[:300])
        time.sleep(5)
        on_list = sum(s["serving"] == "list" for s in shards(c))
        say("then:", summary(c), status(c)["list_store"])
        t = Traffic(c, write_gap=0.03, read_gap=0.2, size=30000, gateway="west-gateway-1")
        until(lambda: len(t.writes) >= 600 or len(failures(t.writes)) > 30, 60)
        t.stop()
        bad = [x for x in failures(t.writes) if x[2] == 503]
        say(summary(c), status(c)["list_store"], bad[:1])
        verdict(not bad, "%d shards went to the list store; writes in the other data center: %s" % (on_list, tally(t.writes)))


main(run)
