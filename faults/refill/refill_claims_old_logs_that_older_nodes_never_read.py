"""This release's `refill` is run on a west whose machines still have release 0.2.0, which never reads the logs that it sets aside.
It must refuse, or keep the events that only those logs hold. In the control all machines have this release."""

import os
import shutil
import time

from fs import checkin, until
from operator_lib import Deployed, main
from release_lib import built

HOSTS = [
    "%s%d %s 1 %s" % (dc[0], i + 1, dc, roles)
    for dc in ("east", "west")
    for i, roles in enumerate(["gateway,list", "log,control,row", "log,control,row", "log,control,row"])
]


def body(bin, control):
    with built("521e8fc") as old:
        with Deployed(old, HOSTS, "--shards", "2", "--partitions", "2", "--no-tls") as c:
            east, west = c.names("east"), c.names("west")
            c.save([checkin(1, 1)], "w1")
            time.sleep(3)
            c.stop(*east)
            c.save([checkin(1, id) for id in range(2, 7)], "w1")
            c.stop(*west)
            for name in c.names("west", "control"):
                shutil.rmtree(os.path.join(c.node(name)["data_dir"], "control"))
                os.remove(os.path.join(c.node(name)["data_dir"], "new-cluster"))
            for name in east + west if control else ():
                c.bins[name] = bin
            for name in east + west:
                c.start(name)
            until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in west), 60)
            c.await_ready(east)
            r = c.run("refill", "--dc", "west", bin=bin, timeout=200)
            if r.returncode:
                untouched = not any("before-refill" in f for name in west for f in os.listdir(c.node(name)["data_dir"]))
                return untouched and not control, "refill exits with %d: %s" % (r.returncode, r.stderr[-300:])
            count = lambda: c.get("w1", "/v1/restaurants/7/counters")[1].get("checkins")
            until(lambda: count() == 6, 10)
            return count() == 6, "the west counts %s of 6 saved events, after exit code 0 and: %s" % (count(), " ".join(r.stdout.split())[-290:])


main(body)
