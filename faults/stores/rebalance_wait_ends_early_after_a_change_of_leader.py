"""A rebalance adds a seat to a content shard, and the new node hangs before it has its copy. Control's nodes restart in turn.
Right: the shard stays `relocating`. Wrong: the status calls it at rest while the seat is empty. (`--wait` itself is not run.)

control: no control node restarts."""

import signal
import threading
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say


def body(bin, control):
    east = ["e1 east 1 gateway,list"] + ["e%d east 1 log,control,row" % i for i in (2, 3, 4)]
    west = ["w1 west 1 gateway,list"] + ["w%d west 1 log,control,row" % i for i in (2, 3, 4)]
    with Deployed(bin, east + west, "--partitions", "2", "--shards", "2", "--content-shards", "1", "--cut-ms", "100") as c:
        c.save([checkin(i % 50, i, text="x" * 300) for i in range(3000)], "e1")
        c.must("migrate", "start", "--dc", "east", "--wait")
        c.must("nodes", "add", "e5", "east", "1", "row", "host=" + c.new_host(), "memory=1")
        c.shrink()
        c.spread()
        c.start("e5")
        c.await_ready(["e5"])
        time.sleep(2)
        c.call("e1", "POST", "/v1/admin/migration/pause", {})
        got = []
        t = threading.Thread(target=lambda: got.append(c.run("nodes", "rebalance", "--dc", "east")))
        t.start()
        t.join()
        c.stop("e5")
        c.call("e1", "POST", "/v1/admin/migration/resume", {})
        time.sleep(5)

        def show():
            s = until(lambda: c.shards("east"), 20)[1]
            say({k: s[k] for k in ("state", "live", "relocating", "blocked", "detail")})
            return s

        if not show()["relocating"]:
            raise SetUp("not relocating")
        for n in [] if control else ["e2", "e3", "e4"]:
            c.stop(n, how=signal.SIGTERM)
            c.start(n)
            c.await_ready([n])
        time.sleep(6)
        s = show()
        return s["relocating"] or "e5" in s["live"], "relocating=%s, live=%s" % (s["relocating"], s["live"])


main(body)
