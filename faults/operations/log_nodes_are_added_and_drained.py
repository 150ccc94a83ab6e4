"""Under writes to both sides, the east adds three log nodes and drains its first three, by the runbook's steps. No call may fail.
A fourth is then killed while it takes its share, as is a node that it copies from. Last, the east restarts without a drained node,
and must finish a purge. The control changes no node."""

import os
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from writers_lib import Writers

HOSTS = [
    "%s%d %s 1 %s" % (dc[0], i + 1, dc, roles)
    for dc in ("east", "west")
    for i, roles in enumerate(["gateway,list", "log,control,row", "log,control,row", "log,control,row"])
]


def add(c, *names):
    for name in names:
        c.must("nodes", "add", name, "east", "1", "log", "host=" + c.new_host(), "memory=1")
    c.shrink()
    c.spread()
    for name in names:
        c.start(name)


def is_drained(c, name):
    return any(line.startswith(name + " ") and "log drained" in line for line in c.run("nodes", "list", "--dc", "east").stdout.splitlines())


def logs_of(c, name):
    folder = c.node(name)["data_dir"]
    return [file for file in os.listdir(folder) if file.startswith("log-")] if os.path.isdir(folder) else []


def drain(c, *names):
    c.must("nodes", "drain", "--role", "log", *names)
    c.spread()


def are_emptied(c, *names):
    return until(lambda: not any(logs_of(c, name) for name in names) and all(is_drained(c, name) for name in names), 120, 1)


def body(bin, control):
    with Deployed(bin, HOSTS, "--shards", "2", "--partitions", "2", "--no-tls") as c:
        past = [checkin(1000 + i, 1, 8) for i in range(15000)]
        c.save(past, "e1")
        time.sleep(5)
        with Writers(c, "e1", "w1") as writers:
            began = time.time()
            if not control:
                for name in ("l1", "l2", "l3"):
                    add(c, name)
                    c.await_ready([name])
                drain(c, "e2", "e3", "e4")
                if not are_emptied(c, "e2", "e3", "e4"):
                    return False, "the first log nodes are not drained:\n" + c.run("nodes", "list").stdout
            time.sleep(5)
            say("%d calls in %.0f s, the slowest in %.2f s" % (len(writers.seconds), time.time() - began, max(writers.seconds)))
            if writers.failed:
                return False, "%d calls failed, the first with %s" % (len(writers.failed), writers.failed[0])

            if not control:
                add(c, "l4")
                drain(c, "l1")
                until(lambda: logs_of(c, "l4"), 60, 0.05)
                c.stop("l4", "l1")
                c.start("l4")
                c.start("l1")
                if not are_emptied(c, "l1"):
                    return False, "after the kills, l1 is not drained:\n" + c.run("nodes", "list").stdout
                c.stop(*c.names("east", "log"))
                for name in set(c.names("east", "log")) - {"l1"}:
                    c.start(name)
                c.await_ready()
            right, saw = writers.verdict("e1", "w1")
        again, purge = c.call("e1", "POST", "/v1/events", past[:1000])[1], c.run("purge", "--wait")
        exits = {name: codes for name, codes in c.exits.items() if codes}
        saw += "; old events sent again give %s, a purge gives %d, and these nodes ended: %s" % (again, purge.returncode, exits)
        return right and again == {"saved": 0, "duplicates": 1000} and purge.returncode == 0 and not exits, saw


main(body)
