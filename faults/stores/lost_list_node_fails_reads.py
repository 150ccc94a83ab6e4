"""Each list node of the east is killed in turn under reads and writes, and comes back empty. One dies again during a move, and stays away through a rollback.
Its partner has spare copies of its shards, so no read may fail.
Control: no node is killed."""

import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, broken, command, failures, main, reach, shards, summary, tally

LISTS = ["east-list-1", "east-list-2"]


def await_both_copies(c):
    if not until(lambda: all(set(LISTS) <= set(s["live"]) for s in shards(c)), 60):
        broken("some shard lacks a list copy: " + summary(c))


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4", "--list-copies", "2") as c:
        c.save([checkin(1 + i % 200, i, i % 50) for i in range(1, 2001)])
        await_both_copies(c)
        t = Traffic(c, write_gap=0.1, read_gap=0.05, readers=8)
        time.sleep(5)
        since = time.time()
        for name in [] if CONTROL else LISTS:
            c.kill(name)
            time.sleep(5)
            c.start(name)
            await_both_copies(c)
        command(c, "start")
        if not CONTROL:
            c.kill(LISTS[0])
        reach(c, "moved")
        command(c, "rollback")
        reach(c, "idle")
        time.sleep(3)
        t.stop()
        verdict(not failures(t.reads, since), "reads: " + tally(t.reads, since))


main(run)
