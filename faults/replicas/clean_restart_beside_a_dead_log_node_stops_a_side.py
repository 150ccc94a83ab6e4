"""One log and control node is dead, and the other two are restarted cleanly in turn, under writes. The side must serve again each
time. Then one is killed and gets a copy of its stopped disk: it must wait, and the 503 and `nodes list` must name the remedy. After
that remedy no acknowledged event may be missing. The control has no dead node."""

import shutil
import signal
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from writers_lib import Writers

HOSTS = [
    "%s%d %s 1 %s" % (dc[0], i + 1, dc, roles)
    for dc in ("east", "west")
    for i, roles in enumerate(["gateway,list", "log,control,row", "log,control,row", "log,control,row"])
]
REMEDY = "feedshift nodes replace e4"


def body(bin, control):
    with Deployed(bin, HOSTS, "--shards", "2", "--partitions", "2", "--no-tls") as c, Writers(c, "e1") as writers:
        if not control:
            c.stop("e4")
        time.sleep(3)
        for name in ("e2", "e3"):
            folder = c.node(name)["data_dir"]
            c.stop(name, how=signal.SIGTERM)
            shutil.copytree(folder, folder + ".copy")
            c.start(name)
            began = time.time()
            if not until(lambda: c.call("e1", "POST", "/v1/events", [checkin(99, 1, 8)])[0] == 200 and c.get("e1", "/readyz")[0] == 200, 45):
                return False, "after a clean restart of %s, /readyz says %s" % (name, c.get("e1", "/readyz")[1])
            say("the east serves %.1f s after the start of %s" % (time.time() - began, name))
            c.await_ready([name])
            time.sleep(2)

        c.stop("e3")
        shutil.rmtree(folder)
        shutil.move(folder + ".copy", folder)
        c.start("e3")
        if not control:
            if not until(lambda: REMEDY in str(c.get("e1", "/v1/restaurants/7/counters")[1]), 45):
                return False, "on an old disk, a read gets %s %s" % c.get("e1", "/v1/restaurants/7/counters")[:2]
            write, listed = c.call("e1", "POST", "/v1/events", [checkin(99, 2, 8)]), c.run("nodes", "list").stderr
            if write[0] != 503 or REMEDY not in str(write[1]) or REMEDY not in listed:
                return False, "on an old disk, a write gets %s %s, and nodes list says %r" % (*write[:2], listed)
            c.replace("e4")
            c.spread()
            c.start("e4")
        c.await_ready()
        return writers.verdict("e1", "w1")


main(body)
